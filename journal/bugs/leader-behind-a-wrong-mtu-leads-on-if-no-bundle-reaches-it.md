# A leader behind a wrong MTU led on if no bundle reached it

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

The leader's link lost full packets in both directions. No append of 2 kB was stored in 170 s.

## Cause

The leader watched only the entries that had reached it, and its own small ones still committed.

## Fix

[The count of doors](leader-that-no-gateway-reaches-leads-on-and-ends-all-leases.md) covers this. Without TLS a stuck link can be
made again every 3 s, so a link counts only once it has outlasted its first 0.6 s. A door that does not hear the server says so in
its probes, and then does not count either.

## Cost

As for that fix.

## Test

`TestALeaderThatNoBundleReachesGivesWay` in `internal/testing/nodesim`.
