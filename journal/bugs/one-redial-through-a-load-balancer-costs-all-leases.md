# One redial that reached a hung gateway cost a client its leases

## Found by

An independent test of the clients behind a load balancer.

## How it showed

The balancer sent a new connection to the paused gateway that the client was leaving. Java, Python and TypeScript did not dial
again for 10 s.

## Cause

They kept one attempt under way for each address, until its handshake timed out.

## Fix

As in Go, that holds only for an address which the cluster lists as a node's. Any other is dialled again when the backoff allows.

## Test

`AHungDoorBehindABalancerIsPassedOver` in clients/conformance, for all four clients.
