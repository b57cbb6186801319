# A leader's clock that kept leaping deleted young events

## Found by

A tester, on the real programs, after [the last fix](age-rules-delete-early-within-the-drift-bound.md) of age rules. Release 0.6.0 has it too.

## How it showed

Beside two right clocks, a rule of 30 s deleted an event after 7.8 s with the leader's clock 31 times as fast, and after 24.6 s
with a clock that stepped by 1 s many times a second. Rates of 5 and of 1,001 showed nothing.

## Cause

The clock was read in two places. The consensus core judged each move that it saw, but only its first 250 ms, and marked no
more than that as outrun. The ticks counted the whole move less what was outrun. So each leap gave up to one tick that no
follower had backed.

## Fix

The core judges every reading before the ticks see it, and all of a move that does not count is outrun. A pause of the leader
now counts as one tick only if the followers have credit for it.

Marking the rest as outrun only on the core's own timer would not be enough: a message can start a proposal between a leap and that timer.

## Test

`TestALeadersClockThatKeepsLeapingDeletesNoYoungEvent` in `internal/testing/nodesim`. The Spin models need no change, since a tick
could already count for less than the time that had passed.
