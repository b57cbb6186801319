# A route that grows passes for a queue

## Found by

An independent test of [the pause for a client's own link](../own-link.md), before its release.

## How it showed

After a round trip had grown from 2 to 250 ms, all ten workers took 750 ms for an append, for 235 s. With the client of 0.7.0 they took 285 ms.

## Cause

The shortest trip may grow by only 1 ms a second, and until it has, the pause does not narrow. All four clients have that rule.

## Fix

It is not fixed, and is a known issue. One could take for distance a trip that the longest pause has not shortened. But a link that many workers keep full looks the same to each, and they would all stop pausing.
A quicker growth [hid a queue of 50 ms](../own-link.md#what-failed). No fix has been built.

## Test

`TestKnownBugARouteThatGrowsPassesForAQueue` in `internal/pace`.
