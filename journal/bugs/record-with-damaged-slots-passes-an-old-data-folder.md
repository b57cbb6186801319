# A record with damaged slots passed an old data folder

## Found by

An independent test of the core's durability.

## How it showed

After a power cut, a lone server's record was garbled past its first block, and its data folder went back. It was healthy without five confirmed events.

## Cause

A slot that could not be parsed was taken for a torn one. The copy at the start of the file, which can be as old as the run, then passed for the last word.

## Fix

The copy says when slots follow, and from version 8 each sector of a slot has a checksum, so that damage is told from a tear. A damaged record counts as missing, and its sound parts are still weighed. See [the decision](../weighing-all-evidence.md).

## Cost

A slot is copied and summed once more, and the second slot after each copy writes one more byte. There is no further sync. On tmpfs, three runs took 1.5 to 1.8 µs for a slot of 200 bytes before and 1.7 to 1.8 µs after, and 15 to 17 µs against 23 to 26 µs for one of 100 kB. A lone server or a majority whose records are damaged needs a vouch after a reboot.

## Test

`TestADamagedRecordPassesNoOldDisk` and `TestATornSlotLeavesTheWriteBefore` in `internal/authority/consensus`.
