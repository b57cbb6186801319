# A slow archive filled the disks unnoticed

## Found by

A review of the design, and then [a run on separate machines](../upkeep-on-separate-machines.md).

## How it showed

The archive took 26 MB/s where 36 arrived, and each server's disk grew by the rest. Nothing would have slowed the writers or shown in the status until the disks were nearly full.

## Cause

Only runs that wait for a merge counted as a backlog. A merged run that waits for its upload counted for nothing.

## Fix

Such runs now hurry the archiver, show in the status, and slow the doors once they have used half of a disk's room. An archive that is down slows nobody. [The entry on scheduling](../scheduling-merges.md) has the rules.

## Cost

With an archive that is too slow for good, writers are slowed while half of the room is still free, where they used to be stopped later.

## Test

`TestASlowArchiveSlowsWritersAndOneThatIsDownDoesNot` in `internal/storage`, and `TestWritersSettleAtASlowArchivesPaceBeforeTheDiskIsFull` in `internal/storage/plan`.
