# A gateway halted the cluster again once its right disks were back

## Found by

An independent test of epochs and recoveries.

## How it showed

A site booted with old volumes and halted. The operator attached the right ones, and the cluster halted again and needed a recovery.

## Cause

The leader on the old disks had told the gateway its mark while it was still asking the storage nodes. The right log lacked that mark.

## Fix

Until the log is proven, a leader sends no mark and no ledger, and does not tell doors that it leads. Without the last of these, the gateway
would keep the wrong log's term, and ignore a leader of the right one. Gateways still keep the marks of a log that halts later, since those
stand for confirmed appends.

## Test

`TestAnIdleSetBootsLateAndTheRightDisksReturn` in `internal/testing/nodesim`. `models/halt.pml` rejects the old rule as `EARLY_MARK`.
