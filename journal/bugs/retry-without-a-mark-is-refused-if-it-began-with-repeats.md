# A retry without a mark was refused if its call began with repeats

## Found by

A known issue of release 0.7.0.

## How it showed

A caller over HTTP sent the numbers 21 to 25, and then 21 to 30, with no mark. When it sent the second call again, it got a conflict. Nothing was lost or stored twice.

## Cause

The inbox remembers where the last publish began, so that it can compare [such a retry](../uncompared-repeats.md#a-retry-without-a-mark). The door had published only 26 to 30, so that was not where the call began.

## Fix

From version 8 the door adds to that publish's head how many repeats came before it, and what they add to the running checksum. The inbox then remembers the call's start.
That is always a number from which a sender without a mark could start before, so a replay that loses its mark gains no way past a comparison.

To remember the last two starts would have needed no new format, but fails for a third call from the same number.

## Cost

Such a head has 13 more bytes.
A call that was stored before `upgrade finish` left nothing to compare its retry with.

The inbox still remembered only one start, so the fix [moved the fault](call-without-a-mark-is-refused-at-the-last-ones-first-new-event.md).

## Test

`TestACallWithoutAMarkCanBeSentAgainThoughItBeganWithRepeats` in `internal/testing/operations`, which also changes each event of each retry in turn.
