# An overload ended the sessions of healthy workers

## Found by

Runs of `bench/crowd` at the nodes' limit, and a review of the design.

## How it showed

A fleet that filled the nodes lost up to 1,647 of 9,900 leases when a gateway died or thousands of workers came. In the simulation, 20,000 workers that all needed a handshake lost 7,856.

## Cause

The service counted a session's silence even while it had reason to know that living workers could not be heard.

## Fix

From version 8, [silence is excused](../excuses.md) while many renewals come only just in time, or a door keeps connections waiting.

## Cost

A dead worker's shards move up to 30 s later during such an overload. Ticks, a door's probes and snapshots have new fields. The workers are still suspended.

## Test

`TestACrowdThatWaitsForHandshakesLosesNoLease` and `TestAFleetAtTheNodesLimitLosesNoLease` in `internal/testing/stormsim`, the tests in `internal/authority/state/excuses_test.go`, and
`TestNoSessionEndsWhileADoorKeepsConnectionsWaiting` in `internal/authority/replica`.
