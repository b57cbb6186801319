# After growing to five servers, a snapshot replaced the last copy of confirmed events

## Found by

An independent test of the core, on real processes.

## How it showed

Three servers held 200 events. Server 3 was stopped, and servers 4 and 5 were added, which voted while they still copied the events. The disks of 1 and 2 were lost.
Server 3 returned with every event, installed a snapshot, and dropped its log. No event could be read.

## Cause

That of [crash-while-growing-loses-events-with-no-bad-disk](crash-while-growing-loses-events-with-no-bad-disk.md). Here the events could also be sealed, on two servers that were no longer a majority.

## Fix

The same. A learner must have the sealed history too before it votes, so servers 4 and 5 now have every event.

## Cost

See there.

## Test

`TestANewServerVotesOnlyOnceItHasTheEvents` and `TestASnapshotDoesNotReplaceTheLastCopy` in `testing/nodesim`.
