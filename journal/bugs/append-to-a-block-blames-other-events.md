# An append to a block or a share said that its numbers held other events

## Found by

Independent tests of the doors and of the manual, which left it as a lead.

## How it showed

`append scans/block/0` on a paused pool failed with "the numbers hold other events", though the block had none.

## Cause

The Go client gave the answers "misplaced" and "conflict" one error. The other clients print the door's own message, which was right.

## Fix

Each has its own error.

## Cost

None.

## Test

`TestAnAppendToABlockOrAShareSaysThatItHoldsNoEvents` in `cmd/driftproof`.
