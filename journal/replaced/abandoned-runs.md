# Runs of a history that was given up

## Problem

A run's name says which log indexes it covers, and the store skipped every entry that a run covered. After a vouch, new
entries reuse indexes. With the last segments of one server's log removed, an append was confirmed and read back as an old event's bytes.

The cause is that a run was trusted for entries that the server had not seen committed. We found five ways to get such a run:

1. The server sealed it, and then lost the end of its log. No vouch is needed if all logs go back together.
2. It came with a peer's snapshot. Merges do not stop at snapshots, so it usually reaches further.
3. A copy from a peer broke off, and left runs but no snapshot.
4. The log and the snapshot are gone, and `runs` is not.
5. A repair took it from a peer that was left with the old history.

A snapshot can be of the old history too. Such a server compared only the entries that its log still had, so it followed the
new leader until that one reached its snapshot: 4,652 entries in the test. Terms never go down along a log, so a
higher term below the snapshot's index now stops it at once.

## Options

| Option | Why not |
| --- | --- |
| Drop runs when the operator vouches | The other servers are never vouched for, and follow the same shorter log |
| Put the last entry's term in each run | A new format, and released runs would stay exposed |
| Compare each replayed entry with the run | It would not show events that only the run has, and reads the whole run |
| Merge only below the snapshot | A peer's snapshot moves on during a copy, and a quiet cluster would never archive |
| Drop all runs past the log at every start | A replacement that restarts would cut up a sound run of 4 GB |
| **Drop those with no evidence, and bind copied ones to a term** | Chosen |

A history that replaces another begins with a higher term. So a peer sends the term that it has applied with each run, and the receiver keeps it in
the name of an empty file until its own log has passed the run. An entry inside the run with a higher term proves the run wrong, and
an election after the run's end proves nothing. The append path pays one atomic store and one load for each entry.

The server stops when that happens, since the entries that it skipped must be applied again, and a start already does that.

## A run that holds both

A merged run may hold the only copy of events before the snapshot, and lost ones after it. It is written again with what
the snapshot's state accounts for. Event indexes would not do for that, since ended ranges have none.

Merges are counted off from the end of a longer run, so that server would then merge other stretches than its peers, and could
not use their files. The old boundaries cannot be worked out from the run. It therefore takes a peer's runs for that stretch before it merges again.

## What is left

- If several servers shorten runs at different snapshots at once, they can end up with different boundaries. Reads stay right, but a repair or
  the archive then reports an overlap, until that server is emptied and copies its history again.
- Events that the lost entries trimmed stay gone if their run was written again. A read says that they were trimmed.
- If vouched servers with empty disks use a term again, the terms prove nothing, as in Raft itself.
- A peer that has not applied the asker's term gives no runs until it has, even sound ones.

## With storage sets

Runs now carry digests and list their cuts, which [replaces the terms](../storage-node.md). Two cases needed more.

**A run of version 1 has neither.** It was set aside whole, so its start was lost unless a peer had it. The ledger has every event after the snapshot, since
old entries ride. So the run is written again through the ledger's start. Its ended ranges have no index, and the events alone cannot say whether a stream's
last token had ended. Keeping that range would record it twice, and dropping it would tell a worker that a stored append was not. So the server's state gives
each stream's numbers, and the ledger takes them back to its start. The same numbers cut a trimmed span, so a read of what only the lost entries trimmed says so.

The test found a second fault. A run without a digest was trusted up to the first verdict that had one, and an idle log has no verdicts. Ticks alone could
thus vouch for a lost run. It is now trusted only through the last verdict of version 1.

**The lost entries may have trimmed events that the log still counts.** No disk has those, and a node cannot tell that from a bundle whose disks are only away.
An empty bundle would let the set seal, and a feed would pass the gap in silence. So this is [a loss for the operator to accept](../accepting-a-loss.md), and a test on
three servers takes it that far. That command looked only for missing bundles and runs, so it did not see a stream whose hole lay in a run that was written again, and reads of it
failed for good. It now also trims a stream in which both surveys find the same hole.

What is left:

- A feed passes such a hole without a word if no whole bundle is missing with it. The events had been trimmed on purpose, by entries that were then lost. [This was fixed later](../holes-in-backups.md).
- A lost run of version 1 that ends within an entry or two of the log's end is still trusted, since the last cut of that version is at the first new entry.
- Servers that shorten a run at different snapshots go on with different boundaries, as above, and no longer take a peer's runs first.

## Two more from the long search

Three of about 12,000 seeds of the whole-node simulation made no progress after every server's log went back. A seed does not replay exactly, and
none of the three failed again in 15 tries, so the causes were read from their stories.

**A lost run blocked the copy that should replace it** (seed 12700451). One node learned of the new history a second after its peers, when they had sealed
past two of its lost runs, and they soon merged that stretch into one run. No cut then fell at the ends of the lost runs, so nothing refuted them. A copy replaced only runs of a lower level,
and these were of the same one, so the node was "copying" for good. Levels of different histories say nothing about each other. Now a run that is not trusted, and
ends inside a peer's trusted run, gives way at any level once the ledger is current. Refuting it instead would move it away before the copy had come, and it may be a sound run that only lies before a hole.

**An old log can commit an entry that the lost history had overwritten** (seeds 11700313 and 12100345). [It was fixed later](../bugs/old-log-commits-an-entry-with-no-bundle.md). Both times the logs were copied during
a change of leader, the missing bundle was within seven entries of the freshest log's end, and that log was not the one whose server led next. So the entry very likely never counted in the lost
history. No run has its events, and its bundle was dropped with its window. When the logs go back, the freshest wins, the entry counts, and its bundle is on no disk. No client was ever told that those events were stored.

Our first guess was that the merged run which straddles the log's end was set aside too early. But its shared parts were written again, and the bundles before that entry were made again.
The "healthy" in those reports is the simulation's last look at the status, from before the logs went back. Every node of the set logged the missing bundle as a problem.

A node cannot tell this from a bundle whose disks are only away, so the way on is to [accept the loss](../accepting-a-loss.md), which trims those streams' earlier events too. To check this, we changed the simulation for one trial,
so that the leader could send nothing to the other servers for 0.4 s before the logs were copied. The same missing bundle then came in 3 of 23 seeds. Each time the status was degraded and named the entry, the
command listed one to three streams, and the cluster was healthy once the loss was accepted. The simulation does not accept a loss after a lost log, so such seeds still fail.
It should do so only for a loss of events that were never confirmed, and then go on with its checks. Voiding only the unconfirmed tail would keep more, but the log has numbered those events by then.

**A third cause was mistaken for that one** (seed 13001930). Its story had no change of leader near the copy, and the missing bundle was the first of the new history. Storage nodes that had yet to hear that the log had gone back confirmed it,
and then dropped it, since its window was below their floor. [The deletion gate](../deletion-gate.md) refuses such a bundle. The seed failed 8 of 100 runs at 3835a9c, and none of 100 at 66f7ba9.

We looked again at the overwritten entry. Its events are often in the abandoned run, at the index where the door sent them again. But a node cannot tell that verdict from a new one whose bundle is only away, and would then serve old events under new numbers. So it still takes an operator.
