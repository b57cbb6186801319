# A merge crosses the edge of a lost object

## Found by

The simulation of nodes, in about one run in 25 of seed 103.

## How it showed

The archive was put back from an older copy, and the operator accepted a loss of nothing. A set then stayed degraded for ever: "the runs 246-329-L2 and 209-277-L2 overlap in
part". No event was lost.

## Cause

Groups are counted off from the end of a run of a higher level, and a stand-in is one. While a lost object's stretch holds a stand-in and then a saved part, the count is off by
one for all the runs that follow. A merge of sparse runs so joined an archived run with the first part of a later lost object. Another node joined that object's parts, and no
node can hold both results.

This was worked out from the files that the failed run left, and the test shows the same overlap. The first guess was that 209-277 had been the lost object. Counting pairs from
the runs on either side showed that 246-329 is the one that fits.

## Fix

No merge of a counted group may overlap a committed run in part. Such a group waits. Once the lost objects' parts have been joined, the count is right again.

## A new chain of backups

Another run of that seed began a new chain of backups after the same step: "no run of set 1 has ended at log index 201". A stand-in has no cuts inside, so a backup cannot go on
from the middle of one. Nothing was lost.

Both runs seem to have needed stand-ins only because every node had evicted the index of a lost object. An evicted index now has a second copy in the archive. The run is then
written again from that index, and keeps its cuts. With the second copies ignored, 3 of 25 runs of the seed had a hole in their history after that step, and one stored a
stand-in. With them, none of 72 had a hole, and all passed.

## Test

`TestNoMergeReachesIntoALostObjectFromOutside` in `internal/storage`.
