# One answer from another cluster ended all of a client's leases

## Found by

An independent test of the clients behind a load balancer.

## How it showed

A balancer sent one new connection to another cluster. The Java, Python and TypeScript clients ended their sessions, though their
own cluster was well.

## Cause

They gave up once every address had answered as a stranger, and behind a balancer there is only one.

## Fix

They follow Go's rule: most of the servers' addresses must answer as strangers, with no answer from their own cluster for 5 s. A
client that has never reached its cluster still fails at once.

## Test

`AStrangerBehindABalancerEndsNoLease` in clients/conformance, for all four clients.
