# New workers that kept coming to a full cluster ended the leases of those that were there

## Found by

Real runs with all nodes on one core. `bench/crowd` repeats them.

## Cause

Each door decided alone whether it was full, so a server's door admitted those that the gateways refused. And nothing bounded the work of accepting connections and signing bulletins.

## Fix

It is partial. One full door closes all, and a closed door accepts connections only with the CPU that its other work leaves. [The entry](../accepting-last.md) has the figures, and says which losses are left.

## Test

`TestAllDoorsHearThatOneIsFullUntilItStopsSayingSo` in `replica`, and
`TestADoorRestsBetweenConnectionsOnlyWhileTheClusterIsFullAndOtherWorkWaits` in `door`.
