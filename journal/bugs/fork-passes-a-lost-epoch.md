# A node's fork passed the start of a lost epoch

## Found by

An independent test of the epochs, before they were released.

## How it showed

The cluster was recovered from old disks, took appends, and was then recovered again from better disks that had turned up. Reads gave events of the
first recovery's epoch, even under another stream's name. Its trims also deleted events that the better disks' log kept.

## Cause

A storage node took the fork to be where the cluster's log next had a new leader after the last that both had. Its own log had had one sooner,
at the first recovery. So its runs between the two places passed for the cluster's. This came with the fix that first took the fork from the lineages.

## Fix

The fork is the earlier of the two places.

## Test

`TestTheForkIsWhereEitherLogFirstHadAnotherLeader` in `internal/storage/recovery`.
