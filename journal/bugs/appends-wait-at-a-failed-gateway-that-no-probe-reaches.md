# Appends waited at a failed gateway that no probe reached

## Found by

An independent test of the clients behind a load balancer.

## How it showed

The balancer gave a client's renewals and appends to different gateways, and the second was paused. An append waited 60 s in
Python, and 10 to 15 s in Java and TypeScript.

## Cause

These clients probed only on the connection for renewals, and let its answer vouch for the others.

## Fix

Each door names itself in its replies. If an answer is late and a client's connections lead to different doors, it probes those for events too, and looks for
another door after 2.5 s. The waits are now about 3 s.

On a slow link such a probe waits behind the events. So connections to the same door are not probed, and each failure doubles the time for the next ten minutes. An earlier
attempt gave gRPC's pings a fixed 5 s, which [cut slow links](python-read-never-ends-on-a-slow-link.md).

## Cost

Replies have one more header. Behind a balancer, on a link that needs over 2.5 s for its backlog, that backlog may be sent a few times.

## Test

`AHungDoorThatHasOnlyTheAppendsIsLeft` in clients/conformance.
