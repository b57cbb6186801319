# Trimmed spans that cross a cut

## Problem

A merge joins a stream's trimmed spans into one, which keeps only the log index of its last event. Cutting the merged run back into its parts put that span in the part where it ended. Two callers cut runs, and both went wrong.

- **A backup** whose runs were merged while it was being sent. A span that ended after the backup's index was dropped: the restored feed went from event 50 to 101, and a read never ended.
  A span that began in a run that had already been sent was kept whole: the restored runs overlapped, and could never be merged.
- **A run of a lost history.** Its shared part lost the span in the same way, and so did the bundles that were made again from it.

Reading the code found a third case. If a node fails after sending the first parts, and the next node has not merged yet, the span is in no run at all.

The long search's "a restored cluster never served" (seed 12200826) is very likely this too. It failed once in 66 runs at 3835a9c. In that story a backup took 7 s while streams were trimmed, and a set's last run was a part with no spans at all.
The seed is too rare to show a difference: 60 runs with the fix passed, and so did 60 without.

## Backups

| Option | Why not |
| --- | --- |
| Never join spans across a cut | At 2 million streams there is nearly a span for each event, and it would stay after retention had freed the event. Released runs are already joined |
| Hold trims and merges on every node during a backup | It needs a committed hold that outlives its backup's server, and stops retention for hours |
| Send the rest of a merged run as one run | Its level would not fit its neighbours', and the restored cluster would never merge them |
| Cut each span on the node, by the state's numbers | Right for the last part only, and it does nothing for released backups |
| **Keep every span that may begin in a part, and cut at the restore** | Chosen |

The restore goes through a set's runs from the last to the first, and leaves trimmed events to the latest run that names them. Leaving them to the earliest is as simple, but a consumer group whose position lies between the two would never be told.
The cost is that a span can be in each of up to 30 parts, and only for a run that was merged during the backup.

That alone fixes both repros. The second change is for faults that we have not thought of: opening a backup now counts each stream's events against the state, which takes one more pass over the indexes and 8 bytes for each stream.
`backup FILE` does that too, so a cluster with a hole fails its backup today and not its restore next month. Backups have version 3 because released ones were at first repaired with no flag, which [was wrong](bugs/old-backup-hides-lost-events.md).

## After a vouch

Here nothing can be cut later, and the node cannot tell where the lost entries' events begin. A span that is too long would hide new events, which reuse those numbers.

| Option | Why not |
| --- | --- |
| Trim the streams again, by itself | It deletes earlier events on a node's judgement, and the trim may be the very mistake that the operator went back to undo |
| Treat the bundles as lost until the operator accepts | It would trim every other stream in those bundles |
| Keep each stream's first trimmed span unjoined | It doubles the spans, and says only that there is a gap, not where it ends |
| **Ask a server where the streams stand, and mark each gap** | Chosen |

The node asks only if the run has a trimmed span past the shared cut, and so waits up to a second longer. It follows those streams through the verdicts after the cut. A gap before the cut becomes a trimmed span. A gap in rebuilt bundles becomes one event
with token 0 in the last of them, which readers treat as trimmed. Marking only the part was our first plan, and would have missed every feed whose position is inside the window.

The marks made the streams look whole to `accept-loss`, which an existing test caught. It now also lists a stream whose runs have freed more than the state has trimmed.

## What is left

- Nodes that had freed different amounts rebuild different bundles. One that mixes them may be unable to sort the window, and must copy it from the others.
- A feed could pass a gap [in four more ways, which were fixed later](bugs/feed-passes-a-lost-trim.md). That page lists what is still open.
- A span that is cut at a backup's index takes that index, so a restored group that had already read those events may be told that it missed them.

A read of such a hole fails, and a restore counts each stream's events, so neither can pass one.

**A feed that changed nodes** took the gap's first bundles from a node that had freed the events, and the bundle with the mark from one that had freed nothing, and so has no mark.
A test with pages of one bundle showed it every time. A mark in every bundle would need a number for each. Instead, a node now serves a window that has rebuilt bundles
in the order of runs. A stream's events and its mark are then next to each other, and the position names the next number, so any node can go on from it.

**The stream that moved** got no mark at first. Its slot must move after the shared cut, and it must be appended to in its new set before the old one has asked.
So the move is in the last window that the log kept, or in the second or two after the vouch, or the old set is down meanwhile.
The server used to count every move of any slot against a stream that had ever moved, and now counts only its own. It also says when a stream's last append was in another set altogether.
Otherwise, by our reading, a move that was itself lost could have had its old numbers marked here while another set held them. That has a test of the state's answer, but none on whole servers.
These ways to close the case were reasoned, and the second was built.

| Option | Why not |
| --- | --- |
| Mark the moved stream's gap anyway | The mark may cover events that another set holds. Reads, `accept-loss`, backups and retention all believe a mark, and two of them delete |
| **Have the server ask the other sets which numbers they hold** | Chosen later. We had feared that two sets would wait for each other, but only the numbers taken since the loss matter, and no lost run has those |
| Refuse to move slots until every set has dealt with its lost runs | It forbids draining a dead set after a disaster, and misses a move that came before the vouch |
| Stop the feed, by keeping back a bundle or a run until the loss is accepted | The node cannot tell whether there is a gap at all. Accepting would then delete live events of other streams, to report ones that had been trimmed on purpose |
| Commit each gap to the state, and report it from the server | It would close every case, and replace the stand-ins. But the state could gain an entry for each stream, and a position cannot point into such a list |
