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

One byte for each group in a snapshot. Seeks from before version 7 are not remembered, so from release 0.8.0 on an empty position is also refused while the share's cursor is still that of such a seek.
That covers a consumer which was stopped for the seek. One that ran on has overwritten the cursor with its own position.

We first held that nothing then tells of the seek, and set out to prove it by two histories with the same snapshot. But the state has two facts that we had overlooked. A group's time of creation, beside the time at which version 7 began,
says whether it is older. And the stamps name every seek, until they are forgotten in bulk, which they also record. They do not say where a seek went.

The missing rule is that **a seek that cannot be ruled out counts as a move.** At `upgrade finish`, and at the restore of an older backup, which an independent test found missing at first, a group from before version 7 counts as moved unless its stamps show no seek, or all its shares are at their beginning.
So such a group may now refuse an empty position that 0.7.0 rightly took: if its only seek went to the start, or if the stamps were forgotten, as after a recovery. `group seek --start` ends that. Younger groups are not affected.

| Option | Why not |
| --- | --- |
| Tell the seek from the saved position, which says where its feed began | Such a consumer never reads from the seek's cursor, so it saves the same position with a seek as without |
| Tell it from the share's token | A restart of the consumer raises that too |
| Refuse whenever the share has a saved position | That stops each share of an export that has no file yet, and every consumer whose database was restored to before its first page |

## Test

The end of the conformance rule `AnEmptyOwnPositionMeansTheBeginning`, in which the consumer got all three events again without the fix, and
`TestAGroupRefusesEmptyPositionsFromAMoveUntilAllOfItGoesToTheStart` and `TestASeekFromBeforeVersion7StillRefusesAnEmptyPosition` in `internal/authority/state`.
`TestAGroupThatMayHaveBeenMovedBeforeVersion7RefusesAnEmptyPosition` there has the overwritten seeks.
