# One write key could delay every takeover

## Found by

An independent test of leases, before the rule was released.

## How it showed

Nine sessions of one tenant renewed late and skipped numbers. Every dead worker's shards in the cluster then moved after 41 s in place of 11, and no metric said why.

## Cause

[Stragglers](../excuses.md) excused the silence of all sessions, and a client can straggle on purpose.

## Fix

They excuse the sessions of their own key, and the others only when stragglers of different keys follow each other. The metric `expiries_wait` shows any excuse.

## Cost

A small tenant beside a large one that straggles is covered only by its own stragglers and the doors' word. A tenant with two keys can still delay the others.
So can one that has 90% of all sessions, by the grace period, but only for a tenth of the time.

## Test

`TestStragglersOfOneKeyExcuseOnlyItsOwnSessions` in `internal/authority/state`.
