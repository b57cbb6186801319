# An archive that was put back ended a chain of backups

## Found by

The simulation of nodes, in one run of seed 98. Seed 103 had [shown it before](merge-crosses-the-edge-of-a-lost-object.md#a-new-chain-of-backups).

## How it showed

The archive was put back from an older copy, and the operator accepted a loss of nothing. The next backup began a new chain: "no run of set 1 has ended at log index 1233". No event was lost.

## Cause

No node had the index of a lost object, so they took the earlier objects in its place. They left out those with no events, and stored a stand-in for each such stretch. A stand-in has no cuts inside,
so a backup cannot go on from there. This was worked out from the run's log, which does not list the objects.

## Fix

An object with no events is taken too, if it ends at a known cut of the present epoch. It was then written in that epoch, so no trim that emptied it has been lost.

A short story of trims and of archives that go back stored a stand-in in 3 of 31 runs. The first fix demanded that the object also begin in the present epoch, which a set's first never does,
and that left 6 of 164. With this fix none of 87 did.

## Test

`TestAnEarlierObjectWithNoEventsIsTakenForALostOne` in `internal/storage`.
