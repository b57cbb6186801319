# Jitter passed for a queue

## Found by

An independent test of [the pause for a client's own link](../own-link.md), before its release.

## How it showed

With a round trip of 60 ms and up to 50 ms of jitter each way, on an idle link, ten workers made about 40 appends a second. With the client of 0.7.0 they made 65. It was one run each.

## Cause

Two trips in a row that were 20 ms over the shortest widened the pause, and only trips within 20 ms of it narrowed it. With such jitter, most pairs do the first and few trips the second. All four clients had that rule.

## Fix

The spread of the trips in [a trial](../own-link.md#the-trial) with no loss is the route's jitter, and only what exceeds it counts as a queue. A trial with a loss forgets it.

With real processes, the ten workers now make 77 to 79 appends a second after the first 5 s, against 78 to 80 with the client of 0.7.0. It was one run each, side by side.

## Cost

The client pauses for the trial's 3 s, usually once. Jitter that spreads trips over 200 ms or more still looks like TCP's timeouts: with up to 150 ms each way, a client spends 8% of its time pausing.

## Test

`TestJitterCostsLittleMoreThanOneTrial` and `TestADelayWithLossesStaysAQueue` in `internal/pace`.
