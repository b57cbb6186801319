# A server that had loaded a snapshot dealt shards to other workers

## Found by

Reading. We wanted to give the state's heaps another layout, and first looked for code that depends on the present one. No release has this bug.

## How it showed

Two state machines applied the same rolling deploy, and one of them was loaded from the other's snapshot during it. They granted shards to different workers in 20 seeds of 20.
In a cluster, that server would refuse appends that the leader had confirmed.

## Cause

Two rules chose a block's taker among the first 64 items of the heap of newcomers. A heap's top depends only on its items, but the order of the rest depends on its history, and loading a snapshot builds it anew.
The tests that compare a loaded machine with its original never loaded one during a deploy with heavy shards.

## Fix

One rule now takes the top of a second heap. The other goes through the newcomers in the order of their loads. We read every other use of a heap's items: each gives the same result in any order, or has its order in the snapshot.
We also ran all tests of `balance` with six seeds and a new snapshot every 0.7 s, and found no other difference.

## Cost

A second heap during a deploy.

## Test

`TestAServerThatLoadsASnapshotDuringADeployDealsAsTheOthersDo` in `internal/authority/balance`. With only the second rule put back, it fails in 5 seeds of 20. It always tries one of those, seed 9.
