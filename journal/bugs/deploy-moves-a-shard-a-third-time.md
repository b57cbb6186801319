# A rolling deploy moved a shard a third time

## Found by

Seeds 12 and 15 of `TestARollingDeployMovesAShardAtMostTwice`.

## How it showed

One shard of 10,000 moved again, a minute after the deploy.

## Cause

We had blamed the sampling of twice-moved blocks. In fact a small heavy block had landed beside a hot one. Apply spares a twice-moved block for a small
gain even after the deploy, but the leader's plan did so only during it.

## Fix

The plan has the same slack: a quarter of a worker's share.

## Cost

After a deploy, a worker with a hot shard may keep up to that much beside it. No format or rule of apply changes.

## Test

That test, which now always tries those two seeds.
