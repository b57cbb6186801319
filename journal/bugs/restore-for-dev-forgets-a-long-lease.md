# A restore for `dev` forgot a long lease

## Found by

A review of the assumptions.

## How it showed

A worker took a lease of ten minutes after a backup. The backup was restored for `dev`, which granted the shard again within seconds.

## Cause

Such a restore waited only for the leases that the backup knew of, so that a rehearsal would not wait an hour.

## Fix

The exception is gone. Every restore waits for the longest lease that there can be, unless it is told otherwise.

## Cost

A rehearsal that writes must give `--longest-lease`, or run `reopen`. One that only reads waits for nothing.

## Test

`TestARestoreGrantsNothingWhileAnOldLeaseIsHeld` in `internal/testing/operations`, which now takes its backup before the lease, and failed before.
