# A state that could not be built anew across a gap stopped with no advice

## Found by

An independent test that followed each error's advice after an accepted loss.

## How it showed

A block was moved to the start, and its inbox had a gap before its snapshot. The advised seek to `10+` then made each grant fail with only "event 6 was trimmed".

## Cause

The client named the two ways on only if the partition's first event was gone, and a gap does not move that.

## Fix

The Go and Java clients give that advice whenever such a replay meets missing events. Python and TypeScript have no such code.

## Cost

None.

## Test

`TestAStateThatCannotBeBuiltAnewAcrossAGapNamesTheWaysOn`, which follows the advice, and failed without the fix. The same change in Java has no test of its own.
