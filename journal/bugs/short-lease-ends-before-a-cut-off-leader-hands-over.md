# A short lease ended before a cut-off leader handed over

## Found by

An independent test of the fixes to leadership.

## How it showed

A worker kept to one gateway, which lost its link to the leader but reached both followers. The lead moved after about 4.5 s, and by then a lease of 2 s had ended.

## Cause

A door's renewals had only one way to the leader. A quicker handover would not help leases of 1 s, and would move the lead whenever a door had to dial again.

## Fix

A door that has been out of touch for two beats also sends each unanswered renewal, once, as a query to a server that says it has a leader. That server's door
queues it like its own, and does not relay it again. The first answer by either way counts. A renewal could already come through any door and arrive twice, as a
datagram, so the lease's arithmetic is unchanged. This begins with cluster version 6.

Nothing changes in who leads. The door still tells its clients that it has no leader, and relaying begins after the 450 ms at which they leave it.
A Go client with unanswered appends no longer takes a confirmed renewal as a sign that the door has a leader again.

## Cost

Renewals are held up for about 0.6 s at first, so a lease of 1 s may be suspended for a moment. None ended in 20 simulated runs. Appends and new sessions still wait for the handover. A relayed renewal may be logged
twice. The other three clients judge a door by its probes, and are unchanged.

## Test

`TestAShortLeaseOutlastsItsGatewaysCutFromTheLeader` in `internal/testing/nodesim`, and `TestACutOffDoorRelaysEachRenewalOnce` in `internal/door/upstream`.
On real processes, a lease of 2 s outlasted the cut in two runs of two, and its append was confirmed after 4.5 s.
