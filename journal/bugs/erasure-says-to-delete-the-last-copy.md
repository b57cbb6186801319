# After a recovery, an erasure said to delete the last copy of some events

## Found by

An independent test of erasure after recoveries, on real processes.

## How it showed

The lost part of the log had merged 16 archived objects into one that reached past the fork, and had moved the archive. The operator repeated a lost trim, which emptied the first of those objects. At the next erasure the leader logged that the merged object was of a lost history and should be deleted, though nothing else had its events from before the fork.

## Cause

`EndErasure` looked only for the first committed object that the other one overlapped, and only in the listing.

## Fix

It gives that advice only if every needed object that the other one overlaps reads back in full. Otherwise it names `set accept-loss`.

## Cost

While an erasure waits for such an object to be deleted, each of its rounds reads the committed objects that it overlaps.

## Test

`TestAnErasureNeverSaysToDeleteWhatMayBeTheLastCopy` in `internal/storage`.
