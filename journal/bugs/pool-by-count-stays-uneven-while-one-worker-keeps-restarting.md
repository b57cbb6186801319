# A pool by count stayed uneven while one worker kept restarting

## Found by

An independent check of a record of requests against the promises.

## How it showed

Twelve workers kept from 16 to 22 shards, where each should have had 20.

## Cause

It is that of [the hot shard's worker](restarts-keep-a-hot-shards-worker-from-being-relieved.md).

## Fix

The same change ends both.

## Test

`TestAPoolBecomesEvenThoughAWorkerKeepsRestarting` in `internal/authority/state`.
