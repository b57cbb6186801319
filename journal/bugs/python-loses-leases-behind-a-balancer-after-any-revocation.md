# After any revocation, Python clients behind a balancer lost their leases when a gateway hung

## Found by

An independent test of the clients behind a load balancer.

## How it showed

HAProxy had two gateways, and one was paused. If any certificate had ever been revoked, 19 of 100 clients lost a lease of 10 s. Otherwise 1 did.

## Cause

After a revocation the client [looks at the certificate](client-trusts-a-revoked-certificate.md) on a connection of its own, before gRPC dials. So a dial succeeded only if two connections in a row missed the hung gateway.
A lone client of a balancer that alternates can never have that. And a client with one address dialled it only about four times in a lease.

## Fix

Dials that race each other at an address that names no node share one look: the first handshake to end serves them all, for 20 s. gRPC may take that long to connect after a look in any case.
A dial shares only with one that is still unanswered, so a connection that is made again after a break gets a new look.

The new test then failed 3 times in 20 on a busy machine. A call had begun a second look, which hung, just before an earlier call made the connection. It now stops waiting once the connection is being made.

Once a lease is in danger, Java, Python and TypeScript also dial such an address as often as they would dial three doors. Go's pace is unchanged.

Two other ways were weighed and not built. To skip the look behind a balancer would send the key to a revoked node that has taken the address over. To repeat a slow look would add handshakes just when the doors are crowded,
and would still leave gRPC every second connection.

## Cost

In an outage, a client with one or two such addresses dials up to six times in a lease, as one with three does, and not two or four times.

## Test

`ABalancerThatAlternatesWithAHungDoorCostsNoLease` in `clients/conformance`, which failed for Python. No test counts the quicker dials.
