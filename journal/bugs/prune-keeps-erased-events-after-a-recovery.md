# A prune kept erased events after a recovery

## Found by

An independent test of the core.

## How it showed

A recovery lost the entry of a finished erasure. No earlier backup was marked, and a prune left the erased events in the repository.

## Cause

Backups learnt of an erasure only from the state.

## Fix

To backups, every recovery counts as an erasure. Counting only one that rolls a trim forward would have missed a trim from before the fork.

## Cost

After a recovery, all earlier backups are marked, and the prune that deletes the last of them rewrites shared files.

## Test

`TestAPruneRemovesEventsWhoseErasureARecoveryHasLost` in `internal/testing/operations`.
