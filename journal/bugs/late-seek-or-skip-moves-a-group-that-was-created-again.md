# A late seek or skip moved a group that was created again

## Found by

An independent check of a record of requests against the promises.

## How it showed

A seek waited in a paused gateway while its group was deleted and created again. It then moved the new group past confirmed events. A block that was given back and added again got an old cursor in the same way.

## Cause

A command followed only one other subject. A group's seeks and skips followed each other, and so not the deletion. Nothing followed a shrinking.

## Fix

Every seek and skip names its pool, and follows both the deletion and the shrinking of that pool. Following the pool's creation too would have refused every seek that has no stamp. It needs cluster version 6.

## Test

`TestNoLateCommandUndoesALaterOne` in `internal/authority/state`. It delivers each kind of stamped command after each other kind, and fails if a kind is missing from its list.
