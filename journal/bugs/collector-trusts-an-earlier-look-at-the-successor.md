# The collector trusts an earlier look at the successor

## Found by

The simulation of nodes, in one run of seed 89. That run's story was not kept, and the seed takes a minute and did not fail again. A short story that only
appends, erases and puts the archive back showed the same failure in 1 of 245 runs, with a note of each deletion.

## How it showed

The archive was put back from an older copy, which had every kept event. `set accept-loss` then listed three streams as lost, and they were.

## Cause

Three objects had been merged into one, and the collector had read that one through. It kept the result for the rest of its pass, in which it deleted the needless objects of
all runs in a random order. The merged object went away during the pass. 18 ms later the collector deleted one of the parts, which had become the last copy.

After an erasure a pass can read hundreds of objects of 18 GB, so the check could be hours old.

## Fix

The collector goes through the names in order, so the parts go right after their successor has been read. Before each deletion, in each place, a new listing must show the successor.

The short story then had no such failure in 948 runs, of which 763 put the archive back just after a deletion, if one came within 3 s.

Seed 89 was run 12 more times for release 0.8.0, on crowded cores and with the output kept, and passed each time. So that it had this cause remains an inference from the same message.

An object can still be lost while the request to delete its predecessor is on its way. That is the same as losing it just afterward, and no store lets a deletion depend on another object.

## Wrong guesses

The larger objects, the index cache, the copies of indexes and the latest change to merges were all suspected, since they were new. None had a part in it. Nor did surveys that overlap: the leader runs one at a time.

## Cost

One listing for each deleted object, beside the read of all of its successor.

## Test

`TestTheCollectorLooksForTheSuccessorBeforeEachDeletion` in `internal/storage`, and the rule `LOOK_ONCE` of `models/collect.pml`.
