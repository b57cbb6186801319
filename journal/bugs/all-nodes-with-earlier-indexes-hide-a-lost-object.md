# Earlier indexes on all nodes hide a lost object from `set accept-loss`

**This is open.**

## Found by

An independent test of [the fix for one such node](earlier-index-hides-a-lost-object.md), on real processes. It was the same before that fix.

## How it showed

An erasure rewrote an object, and the archive went back to a copy from before. None of the set's three nodes had the new object's index. `set accept-loss` said that no stream lacks an event,
which was true, and did nothing. The cluster stayed degraded and `verify` failed until the next `erase`. Reads and backups worked.

## Cause

Each node reports the earlier object as a copy to save events from. A run is written again only if some node reports that it cannot read its object, and that takes the new index.

## What was weighed

No fix was tried. The leader could order the rewrite for an object that has only such copies. That would be a new path in the code that gives events up, for a rare fault that an erasure cures.

## The same after a merge

The simulation's seed 901575 fails so in about one run of four. An erasure had merged two small objects, and the archive went back at once. By the nodes' files and logs, only the leader had fetched the merged index,
and it had evicted that. `set accept-loss` took one part back as a run, and the nodes still had the other's index. Every event was there, so "nothing is lost" was right.

But the parts of a lost object are joined only if none is archived, so the ledger kept naming it. Without that condition in `areAllOf`, the test below passes. We left it in: a part that was put back is
held until the next erasure has cleaned it, and an earlier object is not, so such a merge could commit erased events. We have not tried whether an erasure cures this case.

## Cost

None, since nothing was changed.

## Test

The trial `all-nodes-with-earlier-indexes-hide-a-lost-object`, and `TestKnownBugALostMergeOfObjectsStaysIfANodeHasTheIndexOfAPart` in `internal/storage`.
