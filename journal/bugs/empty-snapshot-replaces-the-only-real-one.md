# An empty snapshot replaced a worker's only real one

## Found by

A trial of the unreleased feature on real programs, in Java.

## How it showed

The inbox had been trimmed, so a snapshot was the only copy of a block's state. After `pool seek --start`, the worker stopped at the trimmed events, as it should. But it had first saved an empty state,
so retention deleted the real one, and to undo the seek did not help. The same program on a second pool did that to the first pool's snapshots, with no seek at all.

## Cause

A snapshot that was ahead of the cursor counted as none, and a block with none takes one at once. The streams of snapshots were named by the block's index alone.

## Fix

The pool's name is part of the stream's, so no two blocks share one. To name the pool in the cursor would only have let the second pool refuse to run.
A snapshot that is ahead of the cursor is replaced only if the partition still begins at 1. Otherwise the block stops before it writes, and the error says how to keep the state and how to drop it. Go and Java both do so.

## Test

`TestASeekThatCannotWorkLeavesTheSnapshotAlone` and `TestTwoPoolsOfOneProgramKeepTheirSnapshotsApart` in `internal/testing/client`, which failed before, and Java's `aCursorBeforeTheOnlySnapshotLeavesItAlone`.
