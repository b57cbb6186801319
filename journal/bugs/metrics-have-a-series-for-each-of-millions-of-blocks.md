# The metrics had a series for each of millions of blocks

## Found by

An independent test of the limits.

## How it showed

With 2 million partitions, one scrape took 7.7 s and 1.1 GB.

## Cause

Nothing bounded the series of `block_cursor_age_seconds`. Only the copy of the ages is made under the state's lock.

## Fix

A pool has series for the 4,096 blocks whose cursors are oldest. Those are the ones that the alert looks for.

## Cost

In a larger pool, the blocks that have a series change from one scrape to the next.

## Test

`TestAPoolWithVeryManyBlocksHasABoundedNumberOfSeries`.
