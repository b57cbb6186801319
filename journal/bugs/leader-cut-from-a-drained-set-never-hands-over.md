# A leader that was cut off from a drained set never handed over

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

The status said that three sound nodes did not answer, and an erasure waited.

## Cause

A drained set never counted as stopped, and doors did not measure their reach of a set that has no slots.

## Fix

The leader judges every set by its polls and its ledger, and a server's door reports its reach of every set. Only a set that takes
appends can make a door count as slow.

## Cost

None beyond [the probes](leadership-goes-home-to-a-server-that-cannot-reach-a-set.md).

## Test

`TestALeaderThatCannotReachADrainedSetGivesWay` in `internal/testing/nodesim`.
