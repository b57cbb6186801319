# A group that had fallen behind was one among the readers of history

## Found by

A reading of [the classes of readers](../live-readers-first.md).

## How it showed

On virtual time, a group that was a minute behind got 10 of 60 turns beside five busy readers of history. At 500,000 events/s it needs over a quarter of one server's turns just to keep pace.

## Cause

A feed that is over 15 s behind counts as history, and that class is divided evenly among its flows. A group is one flow, however many shares it has.

## Fix

Such groups have a class of their own, which gets as much time as all other readers of history together.

## Cost

Five readers of history lose two fifths of their time while a group catches up. A live feed beside both has three fifths of the turns, where it had three quarters.

## Test

`TestAGroupFarBehindGetsHalfOfTheTimeBesideReadersOfHistory` in `internal/authority/query`.
