# A read that was not stale gave trimmed events, and served a revoked key

## Found by

An independent check of clients' records.

## How it showed

A follower woke from a pause of 8 s, and answered reads with `wait_ms` from its old state.

## Cause

The read skipped the barrier.

## Fix

It is [the same bug](waiting-read-misses-confirmed-appends.md) as the missed appends, and has the same fix.

## Cost

See there.

## Test

`TestAReadThatMayWaitStillAsksTheMajority`.
