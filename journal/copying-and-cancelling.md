# A false "is copying", a slow `accept-loss`, and a cancel that did nothing

[The search](wider-search.md) failed about once in 1,500 runs, for two reasons, and [the audit](audit-of-sets.md) had left a third question open.

## A node that "is copying" with no fault

The stacks had suggested two causes: copies that queue for the catalog, and a connection that a power cut had left silent. Both can happen, and neither was the main one.
We made the check last 3 s in place of 1.2 s, ended each run there, and had every node that lagged log its windows and its copies. The two floods among the seeds then failed 10 runs of 24.

The status was true. **The node had dropped events that it held.**

- A node that did not check a run keeps the sealed window until it has copied the run. It kept 256 small windows, but only 8 during an erasure, or if they had over 256 KiB. Every failing seed had an operator who erases.
- It copied the newest run first. While a backlog was being sealed, newer runs kept pushing in, so the window that would be dropped next was always served last.

| Option | Why or why not |
| --- | --- |
| A longer grace in the status | It would hide a node that lacks events |
| Seal only as fast as every able node copies | One slow node would set the pace of its set |
| **Bound the kept windows by their size, and copy the oldest one's run first** | Chosen. The bound is 256 MiB, and each window counts as 256 KiB to 32 MiB. That is still 8 full windows |

Dropping windows early never helped an erasure, which waits for the node's runs in any case. So that special case is gone.

The catalog now also syncs its folder once for all runs that wait. With that and the changes above, none of 48 such runs failed, 16 of them those floods, and once the cluster had settled no node lagged by over 0.6 s. We did not measure the three apart.

For the silent connection, a shorter timeout would have turned delay into dials. But each handshake already names the process that answers.
So once another process answers for a member, a node closes the connections that it had dialled to the earlier one. That rests on a unit test: seed 22100075 passed 12 times before the change as well.

## A slow `accept-loss`

Every node read every run's index and looked for every object, one node after another and one run after another, and then did it all again for the second survey.
A run that was merged meanwhile began a node's part afresh.

Now all nodes of all sets list their runs at once, and each run is read by one of its holders, 16 tiny ones at a time. A node gets a long stretch of the history, so that the leader can join
each stream's pieces as they come, and need not keep them. Only a run whose object is missing goes to every holder. The second survey reads only that run, and what is new.

| Finding the loss, with the pause of 3 s | Before | After |
| --- | --- | --- |
| Seed 22200552 | 35 s | 5 s |
| Seed 22500575, with 530 archived runs | over 73 s | 5 to 7 s |

It still reads each index once. Events that only lost entries had trimmed show nowhere else.

The work uncovered another fault. A remote node's answer lacked the run's level, so the leader's own node and the others named the same object differently. A whole copy on one side did not count on the other.

## A cancel that did nothing

In nine cases of nine, the audit's `set cancel` left the new node in the set. On real processes the replacement had indeed ended, and always would have. A change ended once a majority of the next members had the events,
and the two nodes that stay are such a majority. So it ended at the leader's next poll, with nothing copied. The command then printed "no change under way", as it does after a real cancel.

| Option | Why or why not |
| --- | --- |
| Only say so | A healthy set could then never cancel. It would also go on giving up a sound copy before the new one exists |
| Always wait for the new node | With the old node dead, both lists stay in force, and one more failure stops appends. See [fresh-reports](fresh-reports.md#the-end-of-a-change) |
| **Wait for the new node while the old one is well** | Chosen. It is the leader's decision, so apply is unchanged |

If the old node and one that stays fail within one poll of each other, or the old one fails second, appends wait until the new node has its copy. Before, the same held for the new node and one that stays, with no way back.
The command now names the nodes that the set needs, since the change may have ended first.
In the audit's `cancel-replace`, with seed 110, the set then kept its old node in nine cases of nine.

## A failure that stayed in the status

Seeds 40600328 and 41000265 stayed degraded for an object that read well. Two goroutines retry such objects. One succeeded and forgot the failure, and the other, which had begun earlier,
then reported its own without noting it. Nothing tried again. A failure is now always noted where it is reported.

## A set that never sealed again

In seed 80800782 a leader was paused while a set was removed into another. When it woke, it sent two of the new nodes the set's old members, and they took themselves for dropped. The new leader sends
a set's members only when they change, so nothing put that right. The two nodes went on storing and indexing, and so counted as healthy, but they sorted nothing, and no backup could be taken.

A node already ignored the verdicts of an earlier term, and now ignores its list of members too. That rule lapses after 5 s, because a vouch can lower terms. So a node that takes itself for dropped also
refuses any update that treats it as a member, and the leader then sends the members again.
