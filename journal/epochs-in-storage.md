# Storage sets after a recovery

## Problem

After a vouch the log goes on from an earlier index, and the storage nodes have files of a future that did not happen. Nothing
told them so. A node noticed when a ledger contradicted its own, took the new one afresh, and left each part to find out what it
had lost. Nine files, about 1,100 lines, did that:

| What the lost entries had done | How a node coped |
| --- | --- |
| Sealed and merged runs past the fork | The planner set each aside when its digest failed, at any time, beside all other work |
| Freed events that the log still counts | It asked a server where each stream ended, and the server asked the other sets. It put a mark in a late bundle, and copied bundles backward so as not to lose the mark |
| The same, in a run from before the fork | A search once in each incarnation, which ended in a status that asked for `accept-loss` |
| Rewritten an object and deleted the old one | A search of the archive once in each incarnation |
| Ended an erasure whose index was now used again | A second mark beside the index |

Each node did this alone, and the state never learned of it. So one node said `TRIMMED` where the next gave the event, and the
[bugs](bugs/feed-passes-a-lost-trim.md) came in [series](bugs/feed-passes-a-lost-trim-in-parts.md). The same tolerance had a worse
cost: when all servers' disks went back with no vouch, the nodes logged a warning and followed, and confirmed numbers were used again.

## What we chose

**A folder belongs to one epoch, and only the leader can move it to another.** The file `epochs` names the last recovery that it has
entered. The leader reads that in each report. For a folder that is behind, it makes one call, `Recover`:

1. The leader commits an empty entry on the node's request. That shows that it has a majority now.
2. The node closes the set, as for a restart. No job of the lost history can end later.
3. It reads the index of each run, and lists the archive. The leader commits every trim that those show, and every object that has taken
   another's place.
4. It makes again the bundles of windows that the log has yet to seal, writes again the first parts of a run that straddles the fork, and
   moves the rest to `abandoned`.
5. It writes `epochs`, and opens the set with a new incarnation.

A recovery voids all incarnations, and the leader commits a new one only for a node that has entered. So no receipt or seal counts before then,
and the state needs no other record of who is done. The steps are the same for a node that was away, for a set that is back after a week, for
an old disk, and for a node that no set lists. A crash at any step has the next call begin again.

**Trims only roll forward.** A stream's first number rises to the end of what any node has freed. The state keeps each stream's end and last append
as of the fork, since a merged span does not say where the lost entries' events begin. That costs 16 bytes a stream on each server, for a day
and until every listed node has entered.

**Sessions wait for a majority of each set, for 30 s at most.** They need not wait at all for safety, since a late trim is as right as an early one.
They wait so that in the usual case no reader sees events that are about to go.

**A node never follows a log that has parted from its own.** It keeps the latest commit that it has seen in the file `followed`, with the log's
lineage. A deposed leader's log is a beginning of that one, and is ignored. A log that is neither a beginning nor a continuation stops the node, and
its report halts the cluster. No term or timeout is involved, so the rule holds after a restart and when the new log has grown past the index.

## Options

| Question | Option | Why not |
| --- | --- | --- |
| Who cuts? | The node, when a ledger names a new epoch | A paused leader of a history that was given up could make it cut. It also needs the streams' ends, and a commit |
| | One plan for the whole set, with a list of runs in the log | It needs a majority of every set before anything is served, and a second way for nodes that were away |
| A node that was away | Empties its folder, and refills | It may have the last copy. It also may be the only one that has freed some events, which then come back or not by chance |
| A lost trim | Stays lost, and each gap is marked | That was the old way. Only the state can make all nodes agree |
| | Rolls forward for any span of a lost run | A span that begins past the fork has freed nothing that the log keeps. Trimming for it would delete events that every node has |
| Where did the stream end? | Where it ends now | A set that returns late would trim new events. Spin finds this at once (`PRESENT_END`) |
| Windows that are unsealed again | Cut the run at the fork, and have peers copy it | The planner would need a second way to seal. A verdict whose bundle is nowhere could not be told from one that was freed |
| Jobs under way | Check the epoch where each installs its result | That is a dozen places, and every new job is another |
| The mark on disk | With each receipt | The commit comes after the receipt, so no write could hold it. It would also add a sync to each append |

## Wrong guesses

- We first cut, and then committed the trims. A crash between the two forgot the trims of events that were only in unsealed windows (`CUT_FIRST`).
- We expected to need the old rules for copying rebuilt bundles in order. With the trim in the state and the mark in the bundle of the last freed
  event, every copy of that bundle has the mark or an event below the first number. A feed is told either way.
- We took an object in the place of runs only if the node had just their indexes. A disk that went back with the log has the later runs whole, and
  the test with an old image then could not read the stretch of the deleted object.
- We let an erasure that was under way at the fork wait for the abandoned files, like any other. Two trials on real processes then never became
  healthy, although the lost history had finished that erasure. The cut now notes how far those files are clean.
- We took a bundle that the log lists after a crash for held, and set aside the run that could have made it again. The test that crashes at each
  step found a torn one, in one run of several. Each is now read first.
- We took the streams' ends at the recovery for those at the fork. They are not if the servers went back unnoticed and confirmed new events before a node
  that knew better returned. An independent test lost 20 confirmed events that way, to a trim of the other history. A span now rolls nothing forward if the log
  has gone on with its stream since the fork, and its run is set aside whole. The fork itself comes from the two lineages.
- We then took the fork to be where the cluster's log next had a new leader. The node's own log may have had one sooner, as when a second recovery uses
  better disks than the first. Reads [gave events of the epoch that was given up](bugs/fork-passes-a-lost-epoch.md). The earlier of the two now counts.
- We trusted the fork that a halt names. It is a guess, and the simulation drew one near the log's start, so that every run was set aside. The digests now lead
  from the last seal to all earlier runs, even if that seal lies inside a merged one.
- We meant to delete all code that rebuilds bundles. `accept-loss` needs it too, so it is now the package `rebuilt`.

## The model

`models/cut.pml` has one stream, three nodes, a log that goes back to any earlier state, and crashes at each step. With two events it is safe in
957,000 states. Each of six rejected rules fails: no rolling forward, the present end, cutting first, jobs that go on, copying between epochs, and
receipts before entering. It does not have windows or sibling epochs.

## Cost, and what is left

- A node reads all its indexes before it takes appends again, on all its cores. That has not been timed on a large history. A durable note of the
  latest trim that a node has carried out could spare most recoveries the search.
- A set with an archive cannot enter while the archive is down. The status says so.
- An operator who goes back in order to undo a trim keeps nothing of a stream below the highest event that any node has freed. Only a backup has those.
- If the log has gone on with a stream since the fork, the cut goes by [where the stream ended when it left the set](bugs/late-halt-leaves-earlier-events-only-in-abandoned.md).
- A node is told every sum of the lineage that the state remembers, which covers about 4,000 leaders, and itself keeps those of 128. If the two have none in
  common, [it goes by its runs' digests](bugs/guessed-fork-deletes-confirmed-events.md), and may set more aside than it had to.
- `followed` is written once a second, and on a server only at a cut. If every node loses power and the disks then go back by less than that, only
  [the servers' records](witness-in-the-record.md) notice.
- After a vouch under an earlier release the digests still set a lost run aside, and the marks that it wrote are still read. Its trims
  [roll forward at version 6](bugs/trim-lost-by-an-old-vouch-is-not-rolled-forward.md).
