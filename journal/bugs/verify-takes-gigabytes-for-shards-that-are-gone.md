# `verify` took gigabytes on every server, even for shards that were gone

## Found by

An independent test of the limits, on real processes.

## How it showed

After a pool of 60 million shards was created and deleted, each `verify` took every server past 2.6 GiB, and held up appends for seconds.

## Cause

It kept 16 bytes for each id in one slice, which grew by copying under the state's lock. A backup did the same with 8 bytes.

## Fix

Both use a `StreamTable`, which grows by chunks, and has none for a stretch of ids that were never granted. Shards that are in use still take 16 bytes each, in a backup too.

## Test

`TestAStreamTableTakesNoMemoryForUnusedIDs` in `internal/authority/state`.
