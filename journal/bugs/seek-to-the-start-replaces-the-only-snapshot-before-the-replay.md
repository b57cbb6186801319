# A seek to the start replaced a block's only snapshot

## Found by

An independent test of leads that had never been tried.

## How it showed

After `pool seek --start` the worker stored an empty snapshot. A size limit then trimmed the partition's head, and the state could not be built again.

## Cause

The worker looked only once at whether the partition was whole, before the replay.

## Fix

The Go and Java clients replace a snapshot only by a later one.

## Cost

Until the block has passed its snapshot, each new holder replays from the start.

## Test

`TestASnapshotAheadOfItsCursorIsKeptAndSoIsItsPartition` in `internal/testing/nodesim`. Java's `StateIT` has `aSnapshotIsReplacedOnlyByALaterOne`.
