# A replaced node left with the last copy, and the state forgot its verdicts

## Found by

Reading, when [the rule for last copies](lagging-server-drops-the-last-copy-with-its-log.md) was written.

## How it showed

A node had 80 events in bundles or in its Raft log, and was away while its peers archived them. The object was damaged, and the node was replaced. The status stayed healthy.
The node's disk still had the events, but nothing said any more which of them had been confirmed, so `set accept-loss` could only refuse or give them up.

## Cause

The leader released a window's verdicts once no listed node needed them. A successor takes only the index of an archived run, so nobody had made sure that the object could stand in for the copy that had left.

## Fix

The missing rule is that **a copy that leaves with its node is given up on the same evidence as one that stays.** From version 8, if a set has ever dropped a node, the verdicts of a window that the archive has reached are released only
after a member has read that window's object whole. If it cannot, it names the object in the status, and the verdicts stay until `set accept-loss` has saved the events from the former node.

| Option | Why not |
| --- | --- |
| Hold the replacement up | It was tried, and stopped it for every restarted node. A set should also get its third copy whatever the archive does |
| Keep a former node's verdicts until their room is needed | The state has room for four full windows, so under load they would soon go |
| Mark the windows that were kept when a node left | It is a new rule of apply, and would spare only the rare read below |

## Cost

One more call between nodes. A window is nearly always released long before its run is archived, and then nothing is read. Otherwise one member reads the object once more, as after an hour with no append or a node's long absence.
While the archive is down or the object is faulty, those windows stay in the state, and count toward its limit on kept verdicts.

## Test

`TestADamagedObjectIsSavedFromANodeThatHasBeenReplaced` in `internal/server`, for a server and a storage node, and the flaw `FORGET_FORMER` of `models/kept.pml`.
