# Appends waited 20 s for a handshake with a hung gateway behind a balancer

## Found by

An independent test of the clients behind a load balancer.

## How it showed

HAProxy had three gateways, and one was paused. At 4 to 8 of 30 clients in each of Java, Python and TypeScript, an append waited over 20 s.

## Cause

The balancer gave a new connection for events to the hung gateway. The [cross-check](appends-wait-at-a-failed-gateway-that-no-probe-reaches.md) covers only a connection that has answered, so nothing but the limit on a handshake ended the wait.

## Fix

If a door has answered, and its address names no node, a connection for events has 1 s for its handshake, plus twice what the door's first answer took, and 4 s at most. Then a spare connection races it.
The first to finish is used. The spare is replaced after half as long again each time. The first connection is kept until it loses, so a handshake that is only slow still ends.

The first plan was to count such a connection as split, and to move to a new door. But a new door needs two sound connections in a row, which a balancer that alternates never gives a lone client, so that would have waited for ever.
The cross-check's doubling would also have added up to 17 s after three tries. A shorter limit on the handshake would never end at a door that is crowded.

gRPC for Python cannot move a call to another connection. So there the race is run with health checks, before the first call.

## Cost

A handshake that lasts its whole 20 s brings five more. A Python client's first append or read on a new connection to such an address takes one more round trip.

## Test

`AHungHandshakeForEventsIsOutrun` in `clients/conformance`, which failed for the three clients.
