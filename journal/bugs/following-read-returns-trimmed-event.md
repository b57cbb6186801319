# A read that followed a stream gave an event after its trim

## Found by

An independent test of upkeep.

## How it showed

From 2% to 8% of a follower's reads with `wait_ms` gave an event whose trim had just been confirmed.

## Cause

The read skipped the barrier.

## Fix

It is [the same bug](waiting-read-misses-confirmed-appends.md) as the missed appends, and has the same fix.

## Cost

See there.

## Test

`TestAReadThatMayWaitStillAsksTheMajority`.
