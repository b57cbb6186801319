# The manual's steps after a recovery made a consumer apply its whole history again

## Found by

An independent test of the connectors.

## How it showed

A consumer that kept its own position was rightly refused after a recovery. The operator dropped that position and ran `group seek
--now`, as the manual and the refusal advised. The consumer then counted all earlier events twice.

## Cause

An empty position means the group's beginning, and a seek moves only the positions that the group keeps. Release 0.6.0 changed only the advice, so the same
steps still gave the same result.

## Fix

From version 7 a group remembers that a seek to a time or to the present has moved it, or one of its shares. The servers then refuse an empty position, for every client. The operator says which was meant:
`group seek --start` ends the refusal, and a new group with `--from-now` goes on from the present.

| Option | Against it |
| --- | --- |
| An empty position means the latest seek | A table that is being rebuilt would skip its history |
| Refuse while the share's cursor is still the seek's, which needs no new state | A running consumer overwrites that cursor with its next page, before its position is dropped |
| An option in each client that asks for the start | It would stay set in the program, and so be set at the next seek too |

## Cost

One byte for each group in a snapshot. Seeks from before version 7 are not remembered.

## Test

The end of the conformance rule `AnEmptyOwnPositionMeansTheBeginning`, in which the consumer got all three events again without the fix, and
`TestAGroupRefusesEmptyPositionsFromAMoveUntilAllOfItGoesToTheStart` in `internal/authority/state`.
