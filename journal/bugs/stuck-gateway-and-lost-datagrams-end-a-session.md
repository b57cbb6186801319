# A Go worker lost its leases beside a stuck gateway, if datagrams were lost too

## Found by

A test of the driver on virtual time. A gateway claims a leader and answers only probes, and 30% of the datagrams are lost each way.

## Cause

A worker in a crowd sends few tries, since a late answer mostly means an overload. So it made about three copies in a lease, of which each had an even chance. And on leaving a stuck door it guessed that answers take a second
or more, which put the next tries further apart.

## Fix

If the latest answers of both the door and the service were prompt, that guess no longer spaces the tries. A session that is short of time then tries three times a second, with a copy to a server and one to a gateway.
The other clients send no renewals by datagram.

| Sessions in a crowd that ended within a minute | Its own gateway is stuck | All three are |
| --- | --- | --- |
| Before | 11 of 200 | 109 of 200 |
| Quicker tries | 0 of 200 | 7 of 200 |
| And no guess | 2 of 600 | 19 of 600 |
| And two copies | 0 of 600 | 0 of 600, and at least 2 in 300 more |

## What is left

With answers of 0.5 s, the same faults still ended about half of the sessions. That was [fixed later](slow-answers-leave-too-few-renewals.md).

## Test

`TestAWorkerKeepsItsLeaseBesideStuckGatewaysThoughDatagramsAreLost` in `driver`.
