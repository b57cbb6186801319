# A restore or a vouch granted a shard that an old holder still held

## Found by

Reading the restore.

## How it showed

A restored cluster granted at once, while a worker of the old one had up to a whole lease left. So did a vouch that lost a grant.
Only one of the two workers could append, but `Held()` was true in both.

## Cause

Sessions were ended, or lost, without the wait that an expiry has.

## Fix

Neither opens a session until the longest lease has run out. [The entry on epochs](../epochs.md#waiting-out-the-leases) has the options.

## Test

`TestARestoreGrantsNothingWhileAnOldLeaseIsHeld` and `TestARecoveryGrantsNothingWhileALostLeaseIsHeld` in `internal/testing/operations`.
