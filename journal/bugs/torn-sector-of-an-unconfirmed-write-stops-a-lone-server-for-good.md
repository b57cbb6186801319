# A torn sector of an unconfirmed write stopped a lone server for good

## Found by

An independent test of power cuts and failing disks. Another found it as `garbled-unfinished-write-stops-a-lone-server-for-good`.

## How it showed

A power cut left one sector half written. The server never served again and refused a vouch, so the only way out was a backup. Three servers that each tore that entry stopped likewise.

## Cause

A sector with a bad checksum counts as damage to a synced write, and `Vouch` refused every damaged server.

## Fix

A vouch drops the damaged end of the log, once every server that answers has failed to supply it and none knows it to be committed. The same write records that the disk has lost writes, so a crash in between cannot hide the loss. `epoch.pml` already had both steps.

A lone server's receipt seemed to prove that such a write was never confirmed, so that no operator would be needed. But the receipt stays behind when the cluster grows, and the next write may then be a vote. So it costs a recovery, which ends all leases.

## Test

`TestAVouchDropsAnEndThatIsDamagedEverywhere` in `internal/authority/consensus`, which failed before.
