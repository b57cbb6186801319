# Evicted indexes brought three stalls back

## Found by

Running the archive's tests in `internal/server` with every index evicted at once. They had been written when each node had every index. No release had these faults.

## How they showed

- One lost object, or a silent bucket, stopped every age rule, even one whose limit lay among the runs on the disk.
- A recovery waited for ever if the archive had moved since the fork. In any case, each node read every evicted index from the bucket first, which is terabytes for a year.
- A backup failed if one node's way to the archive hung, though the others could have given the runs.

## Cause

[`Catalog.Hold` reads an evicted index from the object](../index-cache.md), so that no other code has to know. But those callers counted on an index being quick and always there.
A sweep bisected all runs by their times. A recovery searched every index for lost trims. And a backup's reads of an index did not end with its context.

## Fix

A sweep first bisects the runs whose indexes the node has, and asks the archive only if the limit lies before them. A recovery passes over an evicted index whose run the log names, since
such a run's trims were committed before it. A backup reads the index as it does the blocks.

The same search found that [a damaged index cost its whole object](evicted-index-had-one-copy.md).

## Tests

`TestAnAgeLimitAmongRecentRunsNeedsNoOldObject` in `internal/storage`. `TestARecoveryReadsNoEvictedIndexThatTheLogNames` and `TestABackupLeavesANodeThatWaitsForAnEvictedIndex` in `internal/server`.
