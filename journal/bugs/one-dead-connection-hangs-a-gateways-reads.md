# One dead connection hung a gateway's reads

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

The network dropped the packets of a gateway's connection for queries. Its reads and its checks of keys hung until TCP gave up,
and the status was healthy.

## Cause

That connection was never probed. The answers to probes on the connection for bundles counted for it.

## Fix

The door probes it at each beat, and sends its queries to another server after 0.4 s of silence. Part of a large frame counts as
progress in either direction, so a slow link is not taken for a dead one. On real processes the longest read then took 0.5 s.

## Cost

Ten more small frames a second each way, for each door and server. A server of 0.5.0 hangs up on such a probe, so the fix begins
with cluster version 6.

## Test

`TestWorkGoesOnAfterAnyOneConnectionDies` and `TestWorkGoesOnWhileAnyOneLinkLosesLargePackets` in `internal/testing/nodesim`.
