# One crash while a cluster grew lost confirmed events

## Found by

An independent test of the core, on real processes.

## How it showed

A lone server had a snapshot and 600 unsealed events. Servers 2 and 3 were added, and voted while they still copied those events. Server 1 was killed.
The others went on and took a snapshot, and a fourth server was added and came to lead. When server 1 returned on its own disk, it installed
that server's snapshot and dropped its log. Only 70 to 140 of the events could be read. Three servers that grew to six lost events in the same way.

## Cause

The unsealed events of set 0 are in the Raft log, and a snapshot does not have them. Two rules forgot that.

- A learner became a voter once its log had caught up. That log began after a snapshot, so a majority of the voters could lack confirmed events.
- A peer's snapshot replaced the whole log. [events-in-the-log](../events-in-the-log.md) argued that all which is dropped is then sealed, because no log is cut past an unsealed
  entry. But the log of a server that began from a snapshot starts after such entries without ever being cut.

A server that is refilled after the loss of its disk begins from a snapshot too, so the second mistake needs no change of members. The model had three fixed voters and no empty disk, and so missed both.

## Fix

**A learner votes only once it has the events.** When it keeps up with the log, the leader lists it in set 0, where it copies the history by the code that was already there. It is promoted when its
report shows a whole copy of every set that the servers hold. Learners take turns, so that a majority of the set always has enough voters. One that fails is taken out of the set again, since it
could otherwise keep a small cluster from sealing. `member replace` adds a server in this way, and so has the same rule.

**No server drops unsealed events for a snapshot.** Before a fetched snapshot replaces the log, the server reads the unsealed verdicts from it, and syncs their bundles from its log to its bundle log. Peers fetch
them from there. The server's own state would not do, since it may not know that the end of its log was committed. The leader's offer, repair and recovery all fetch through this one place.

A refilled server still votes once it has the log, while it copies the events. Its vote decides nothing about entries that are already committed, it has the events of each entry that it helps to commit, and the status is
not healthy until it has the rest. Holding its vote back would save no copy, and a cluster that had really lost an event could then never elect the leader that `set accept-loss` needs.

We also considered sending the log from before the snapshot along with it. That leaves a server with a log and no state in between, and does nothing for sealed events.

## Cost

No format or message changes, so a cluster is protected as soon as its servers run this release.

- A new server votes later, by the time that it takes to copy the history, and several new servers copy one after another. While the cluster lacks an event that no server has, no learner is promoted before `set accept-loss`.
- A server whose log is replaced by a snapshot loads that snapshot twice. One with an empty log does not.

Nothing changes on the path of an append.

## Test

In `testing/nodesim`: `TestANewServerVotesOnlyOnceItHasTheEvents`, `TestASnapshotDoesNotReplaceTheLastCopy`, which refills servers, and `TestALearnerThatDiesWhileItCopiesStopsNoSeal`.
The planted bugs `learner-votes-early` and `last-copy-replaced` undo one half each, and `growth-loses-events` undoes both.

The random search now grows small clusters with servers that cannot copy bundles for a while, and crashes the old ones (`Outgrows`). With both halves undone, it lost events in 2 of the 23 such runs among
the first 300 seeds. With the fix all 23 pass. Its first version found nothing in 50 runs, because simulated windows were sealed within a second. That step now uses larger ones.

A later search failed once in 202 runs (seed 5046): a learner was cut off, left set 0, and removed its runs for an erasure, as any node does that has left a set. The voters have those runs, since a node leaves
only once a majority of the rest is whole. The simulation's check that no run leaves a sound disk already excused a leaving node. It now also excuses an added server that a leader has taken out of set 0, until any server logs that it votes.

`models/logged.pml` now has learners and emptied disks. It finds each half with the flaws `EARLY_VOTE` and `NO_RESCUE`.
