# The start of an overload moved the leader

## Found by

The storm simulation, when an unrelated change gave a seed another course.

## How it showed

With 32,000 workers on one core, the leader found itself much slower than its peers and handed over, in one seed of 24. The renewals that were then sent again could start a collapse.

## Cause

A leader stays while a door says that it is overloaded. But a door judges that once a second, by the second's quickest answer and the work done, so its word came too late.

## Fix

A door whose renewals are enough to fill it says so at the first answer that has queued for 200 ms, for the first three seconds of a queue. None of the 24 seeds has an election now.

## Cost

Beside such a door, a leader that really is slow hands over about 4 s later, and later still if only some of its answers are that slow.

## Test

`TestOneCoreCarries32000WorkersThroughAGatewaysDeath` in `internal/testing/stormsim`, whose first seed has the election without the fix, and `TestABusyDoorPutsTheFirstSecondsOfAQueueDownToLoad` in `internal/pace`.
