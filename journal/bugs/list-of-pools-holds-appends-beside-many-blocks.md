# A list of the pools held appends up beside millions of blocks

## Found by

A run of the commands at the stated limits, with a build that timed the state's lock.

## How it showed

With 2.2 million blocks in 301 pools, each `pool list`, `group list` or scrape held the lock for 45 to 125 ms. Any key that may read the pools can ask for that.

## Cause

To give the age of a pool's oldest cursor, it made a list of the ages of all its blocks.

## Fix

It takes the least of the times that the pool has anyway. No list or scrape of that run then held the lock for 25 ms, and the longest append beside a list fell from 110 to 9 ms.
That pass still grows with the blocks, as does a scrape's copy of one pool's ages.

**One stall is left.** The head of a snapshot has each block's time and writer, and is written under the lock. `verify` thus held appends for 140 to 220 ms in that run, and each snapshot begins in the same way.
Writing those later needs a copy on write, as the shards have. That was not tried.

## Cost

None.

## Test

`TestAListOfPoolsCopiesNothingForEachBlock` in `internal/authority/state`. `TestKnownBugTheHeadOfASnapshotGrowsWithTheBlocks` shows what is left.
