# After a young worker's crash, a shard still went back to the worker at which it failed

## Found by

An independent test of the clients and the operator's tools.

## How it showed

A worker was killed 2 s after it had joined. In the next minute, shards that had been moved away from a sick worker were sent straight back, in two runs of three.

## Cause

A pool that puts newcomers on probation picks the block to recall by a rule of its own, which [the earlier fix](rebalancing-sends-a-shard-back-to-its-sick-worker.md) had missed.

## Fix

That rule, too, passes over a block that is being tried. Our first test passed without the fix: each of its rounds took four grants, and the pick never fell on that block. It now varies the count.

## Cost

None beyond that of the earlier fix.

## Test

`TestAPoolWithProbationSendsNoShardBackToWhereItFails` in `internal/authority/state`.
