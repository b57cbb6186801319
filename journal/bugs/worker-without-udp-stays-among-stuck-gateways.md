# A worker without UDP stayed among gateways that answered only probes

## Found by

A test of the driver on virtual time.

## How it showed

All gateways claimed a leader and answered only probes. A Go worker tried each for 4 s or more, and was suspended for up to 49 s.

## Cause

A lease of 10 s has the time to find one door stuck, but the worker's next door was another gateway.

## Fix

While a session is short of time at a gateway that claims a leader, the worker's next dial is to a server, and so is its standby. It returns to the gateways later.

Workers at a door with over 500 clients do not, since one stuck gateway would then send thousands of handshakes to the servers. That stays a known issue.

We also tried leaving the second door after an eighth of the lease. But a slow leader looks the same, and clients must then stay longer at each door.

## Cost

Up to two more handshakes for each such worker, when a renewal is about 3 s late.

## Test

`TestAWorkerWithoutUDPGoesToAServerIfGatewaysAnswerOnlyProbes` in `driver`, and `TestKnownBugACrowdWithoutUDPStaysAmongGatewaysThatAnswerOnlyProbes` for what is left.
