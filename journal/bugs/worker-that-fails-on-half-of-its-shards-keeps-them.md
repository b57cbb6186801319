# A worker that failed on half of its shards kept them

## Found by

An independent test of the clients, as a lead. A soak of 60 pools and groups on real servers then showed it in one pool.

## How it showed

In a pool with blocks, three of a worker's six shards failed. It was not put on probation, and they were never tried elsewhere. After 26 s they counted as failing everywhere.

## Cause

While one block was recalled to be moved, most of the worker's remaining shards had failed, so it counted as failing for the next 30 s. No shard is moved from such a worker, since probation is meant to
deal with it. But the block came back to it, only half of its shards failed again, and so probation never began.

## Fix

From version 6, each failure judges the worker anew. One at which no more than half of its shards have failed ends the earlier verdict.

The same lead said that a consumer which fails on every event keeps a busy share if its other shares are quiet. The soak had about 40 such groups, with up to three shares for each stream, and
none did. It was probably [the fault of rebalancing](rebalancing-sends-a-shard-back-to-its-sick-worker.md), which had been fixed since.

## Cost

None is known. A worker that fails on a few shards of every block is still dealt other blocks in exchange, each of which is moved on after three failures.

## Test

`TestAWorkerThatFailsOnHalfOfItsShardsDoesNotKeepThem` in `internal/authority/state`.
