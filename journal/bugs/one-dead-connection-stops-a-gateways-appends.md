# One dead connection stopped a gateway's appends

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

The network dropped the packets of a gateway's connection for bundles. Its workers' appends hung for as long as anybody read from
the leader through that gateway, and the status was healthy.

## Cause

The connections for bundles and for queries shared one count of silent beats, which each reply to a query reset.

## Fix

Each of a link's three connections has its own count. The door is out of touch after 0.4 s of silence on the one for bundles, and
dials again after 3 s on any. On real processes the longest append then took 0.9 s.

## Cost

None.

## Test

`TestWorkGoesOnAfterAnyOneConnectionDies` in `internal/testing/nodesim`.
