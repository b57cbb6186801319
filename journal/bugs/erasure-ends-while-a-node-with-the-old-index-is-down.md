# An erasure ended while a node with the old index was down

## Found by

An independent test of stored history.

## How it showed

A follower was killed while the archive was being rewritten. `erase` said that everything was gone, and the follower's old indexes still admitted to all 96 erased subjects.

## Cause

The step on the disks lets archived runs' indexes stay, and the step in the archive takes the word of one node of each set. Nobody waited for the others to replace their indexes.

## Fix

From version 8 on, an erasure has [a last step](../erasure.md#the-old-indexes), which every node must report.

## Cost

One more log entry and about two seconds for each erasure. A node that goes down during the archive's step now holds the erasure up, as the manual has always said. Until `upgrade finish` an erasure ends as before.

## Test

`TestAnErasureEndsOnceANodeIsRidOfItsOldIndexesAndSpares` and `TestAFollowerErasesTheIndexOfAnObjectThatNothingHasReplaced` in `internal/storage`, `TestFromVersion8AnErasureEndsOnlyWithTheNodesIndexes` in `internal/authority/state`, and the test of `ErasureWaits` in `internal/sets`.
