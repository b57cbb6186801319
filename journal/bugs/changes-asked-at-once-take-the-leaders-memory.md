# Concurrent calls of `Changes` took the leader's memory

## Found by

An independent test of the limits, on real processes.

## How it showed

One connection asked 4,000 times at once for a session's 4,096 changes. The leader grew from 20 MiB to 2.2 GiB, and another worker's append waited 1.7 s.

## Cause

Each call built its answer at once. Only pages of events waited for a turn and for room at their door. Lists took a turn, but did not wait for room.

## Fix

Every answer that may be large is now made and sent as a page is, by `withRoom`. That covers changes, lists and the status page's activity. Up to 32 changes (now 64)
are still told at once, so that a handover does not wait behind readers.

A door now treats `Changes` as a read, so that each connection has its own turns, and a call whose caller has gone is dropped. A door that is full of reads keeps some places for it.

## Test

`TestLargeAnswersAreMadeOnlyWhileTheirDoorHasRoom` in `internal/authority/replica`.
