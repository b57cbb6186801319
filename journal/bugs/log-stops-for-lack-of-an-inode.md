# The log stopped for lack of an inode

## Found by

A trial of what [an earlier fix](servers-with-no-free-inodes-stop-renewals-and-blame-the-disk.md) had left.

## How it showed

Another program kept every inode. Renewals and other commands stopped once the existing segments were full, which is after 3 MiB in a new log.

## Cause

A write that did not fit its segment needed a new file, though the old one could have grown.

## Fix

If the next segment cannot be begun for lack of space, the write goes in the present one. A segment that has grown to over twice the usual size is removed and not used again.

**This only narrows the fault.** The format bounds a segment at 1 GiB, and the log then stops as before. Keeping spare inodes for the log would not help, since it cannot be
compacted unless a snapshot and the runs of the open window get files too. That was not built.

## Cost

A start reads such a segment into memory whole.

## Test

`TestTheLogGoesOnInItsLastSegmentWhileItCanMakeNoOther` in `internal/authority/wal`. `TestKnownBugTheLogStopsAfterAGibibyteWithNoInodes` shows what is left.
