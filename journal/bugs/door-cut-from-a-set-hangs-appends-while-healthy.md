# A door that could not reach a set held appends for ever

## Found by

An independent test of the storage sets.

## How it showed

A follower lost its links to a set's nodes. Its clients stayed and renewed their leases, their appends hung, and the status said "healthy".

## Cause

The state of a door's links to storage nodes went nowhere.

## Fix

A door times how long it has had no bundle stored on a set while some waited, or has had no connection to a majority. It adds
that to its probes. After 3 s, if the set works, the status names the door. If some other door reaches every working set, the
leader also calls this one slow, so that its clients leave and its `/readyz` fails. When all doors are blocked, nobody moves.

Clients leave a slow gateway only for another gateway. So when all are slow, the leader lists none, and clients go to the servers.

## Cost

A probe is a byte longer, and a few more for each blocked set. The previous release ignores those bytes, so this works during an
upgrade among the nodes that have it. A client that may use only that one door still waits.

## Test

`TestClientsLeaveADoorThatCannotReachASet`, `TestClientsAreSentAwayOnlyIfAnotherDoorWorks` and `TestABacklogThatMovesIsNoBlockage`.
