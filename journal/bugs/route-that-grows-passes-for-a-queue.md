# A route that grew passed for a queue

## Found by

An independent test of [the pause for a client's own link](../own-link.md), before its release.

## How it showed

After a round trip had grown from 2 to 250 ms, all ten workers took 750 ms for an append, for 235 s. With the client of 0.7.0 they took 285 ms.

## Cause

The shortest trip could grow by only 1 ms a second, and until it had, the pause did not narrow. All four clients had that rule.

## Fix

A delay that outlasts [a trial](../own-link.md#the-trial) of 3 s of pausing, in which nothing is lost, is the route's. The client takes the trial's shortest trip for its distance, and stops pausing.

With real processes and the same step, ten workers made 26 appends a second in the first 5 s, and 34 to 36 after. With the client of 0.7.0 they made 36 or 37. It was one run each, side by side.

## Cost

The client is slower than that of 0.7.0 for those 3 s. If the change of route loses a packet it is 6 s, and up to 24 s if the new route also varies by 5 ms or more.

## Test

`TestARouteThatGrowsCostsOneTrial` and `TestARouteThatLosesAPacketAsItGrowsCostsTwoTrials` in `internal/pace`. The other clients are held to recorded answers of the Go sender, which include trials.
