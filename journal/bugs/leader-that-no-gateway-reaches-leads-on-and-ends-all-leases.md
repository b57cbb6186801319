# A leader that no gateway reached led on, and ended all leases

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

The leader was cut off from the gateways, which still reached the other servers. Workers that kept to the gateways stored nothing,
and lost their leases.

## Cause

Nothing compared the doors that reach the leader with those that reach a follower.

## Fix

Each server counts the doors whose links to it work, and a follower gives its count in its replies to heartbeats. The rule
`CutOff` moves the lead to a server that has had more for 3 s and lacks no further set. The lead does not go home, or leave a slow
server, for one that has fewer. If no move helps, the status names the gateway. [Partial faults](../partial-faults.md) has the
design.

## Cost

The gateways' appends wait about 4.5 s, so a lease shorter than that could still be lost, until [renewals were relayed](short-lease-ends-before-a-cut-off-leader-hands-over.md). One door that lacks the leader now causes
a handover. The count uses a spare field of the reply, from cluster version 6.

## Test

`TestALeaderThatNoGatewayReachesGivesWay` and `TestTheStatusNamesALinkThatNoMoveOfTheLeadCanMend` in `internal/testing/nodesim`.
`TestADoorThatIsCutFromSomeServersDoesNotCallTheClusterDown` had required the very fault, a leader that stays though the only
gateway lacks it. It now has a second gateway that lacks the other servers, so that no move would help. Its times and assertions
are unchanged.
