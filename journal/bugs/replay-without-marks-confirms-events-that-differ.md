# A replay without marks confirmed events that differed

## Found by

An independent test of inboxes.

## How it showed

A second source took an id that had 40 events, and differed in the numbers 17 to 20. It set `replay` over HTTP, and left out `mark`. Its first call was answered `uncompared`. Its second, which began
where the last publish had, was answered with `uncompared` false, which confirmed the four events. Its new event was stored behind them.

## Cause

A sender with no running checksum is lent the inbox's own at the start of the last publish, so that it can retry. That says nothing about the sender's earlier calls.

## Fix

A call with `replay` that goes on from a number above 1 is refused unless it has a mark that reaches that number. That covers a caller that keeps sending its first answer's mark, but [not the look-up's](replay-with-the-look-ups-mark-confirms-events-that-differ.md).
Refusing only the calls that turn out to have repeats would have failed such a caller in a failover, and not on its first run.

The door keeps nothing between calls. So an answer speaks for earlier calls only within one replay, in which each call has the mark of the answer before it, and the API now says so.

## Cost

A caller that sets `replay` on every call must pass marks on, as the guide has always said.

## Test

`TestADoorConfirmsOnlyRepeatsThatItHasCompared` in internal/testing/operations.
