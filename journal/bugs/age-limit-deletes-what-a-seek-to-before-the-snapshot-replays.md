# An age limit deleted what a seek to before the snapshot replays

## Found by

An independent test of leads that had never been tried.

## How it showed

A block was moved back from 101,000 to 99,000. The age limit deleted the first 99,000 events while the worker replayed them.

## Cause

Retention counted a snapshot that was ahead of the cursor, though no worker would load it.

## Fix

A state whose snapshot is ahead of its block's cursor needs the whole partition. If a trim overtakes that replay, the error advises the seek that keeps the state.

## Cost

The partition is kept until the block has passed the snapshot.

## Test

`TestASnapshotAheadOfItsCursorIsKeptAndSoIsItsPartition` and `TestNoReaderIsPassedUnlessACommandIsForced` in `internal/testing/nodesim`.
