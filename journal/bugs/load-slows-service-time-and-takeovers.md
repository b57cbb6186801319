# Load alone slowed service time to a tenth

## Found by

An independent test of overload.

## How it showed

Three servers had uplinks of 100 Mbit/s, and 16 workers appended as fast as they could. The shard of a worker that was killed had not moved after 60 s, in which service time moved 5 to 8 s.

## Cause

Only one tick could be unapplied, and a tick counts for 250 ms at most. Each committed behind up to 16 MiB of appends, whatever the speed of the log. Renewals and commands waited as long.

## Fix

The appends in the log are bounded by time. Each tick measures its own commit, and the bound moves between 128 KiB and 16 MiB so that appends add about 100 ms. The time of a commit with few appends ahead of it is not held against them, so a slow disk or a distant follower keeps a full pipeline. A first version let that time fade, and used only 17% of a log whose syncs took 400 ms.

One append of 4 MiB can still take longer than a tick counts, so ticks also overlap. While one is unapplied, another follows every 180 ms. Together they count for at most an eighth of the shortest lease, and 2 s, since no renewal is confirmed while commits stall. With a lease under 4 s, that leaves little or no overlap.

Safety does not change. Each tick is still measured as it enters the log, from the one before it, and is capped. `models/lease.pml` never assumed that a tick waits for the last one's apply.

More bundles now wait in the leader's lane, where an erasure's second cut could have passed them. The leader therefore answers the waiting bundles of set 0 with Busy at that cut.

## Cost

No format or protocol changes. A stall of the log now uses up to an eighth of a lease, where it used 250 ms. In a model of the log, appends use at least 90% of its rate. The test above stored 22,000 events a second, against 19,000 to 27,000 before.

## Test

`TestAFullLogNeitherSlowsServiceTimeNorIdles` and `TestTicksCountOnlyTimeThatPassedAndLittleOfItInAStall` in `internal/authority/lanes`, and `TestABundleThatWaitsForTheLogIsTurnedBackByAnErasure` in `internal/authority/replica`.
