# Routine restarts kept a pool uneven

## Found by

Two independent tests, of the lease holders and of a record of requests.

## How it showed

After a rolling deploy, one worker was restarted every 45 s. The holder of a hot shard then kept all its other shards. A pool by count likewise stayed at 16 to 22 shards for each worker, where each should have had 20.

## Cause

Shards that have moved twice are spared until the workers stop leaving, for up to an hour. Every departure counted as a step of the deploy.

## Fix

The departure of a worker that joined during the deploy no longer prolongs it, and no deploy counts for more than five minutes. That bound alone was the first attempt, but would have left a hot shard's worker unrelieved for all five minutes. A longer deploy now moves some shards a third time. It needs cluster version 6.

## Test

`TestAPoolBecomesEvenThoughAWorkerKeepsRestarting` in `internal/authority/state`.
