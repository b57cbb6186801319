# The status said "down" at a door that was cut from the leader

## Found by

A trial with three sites, in which one site's link to the leader's was cut.

## How it showed

`Admin.Status` said "down" and "there is no leader" while appends went on. A gateway that reached only the leader said that too few servers were with it.

## Cause

A door asks each server itself, and took the silence of its own links for the state of the cluster.

## Fix

If the door lacks the leader's answer, or those of a majority, it asks for the missing ones through a server that is with a leader. The cluster is then degraded,
and the reason names the door and the server.

Believing a follower that names a leader would have been simpler. But it names a dead one until its election timeout, and it knows nothing of the storage sets.
Trying another door in the client would have left HTTP callers and the status page wrong.

## Cost

One more round of questions, only when the answer would otherwise be "down". A server of 038032ff does not relay, so the old answer remains beside one.

## Test

`TestADoorThatIsCutFromSomeServersDoesNotCallTheClusterDown` in `internal/testing/nodesim`.
