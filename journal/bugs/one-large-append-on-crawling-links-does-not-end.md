# One large append on crawling links does not end

## Found by

An independent check of the promises, on real processes.

## How it showed

At 1 Mbit/s between the servers, an append of 4 MB is not confirmed for minutes, and holds up all others. It is what [an earlier
fix](one-large-append-on-slow-server-links-never-ends.md) left.

## Cause

The entry fills the link's queue, so heartbeats come seconds late and leaders change. The door sends the entry to each new leader,
even one whose log has it, and every copy must cross the link before anything behind it commits.

## Fix

**It is still open.** A fourth attempt followed the lead of the first three. A connection that delivered under 512 KiB/s while its
packets waited in queues was reset, and the node then sent large writes in bursts of about 100 ms, each once the last had arrived.

| Real processes at 1 Mbit/s, with a limit of 520 s | The append was confirmed after | Leaders that stepped down |
| --- | --- | --- |
| Without bursts | 263 s, and never | 5 and 10 |
| With bursts | 136 s, 190 s, 337 s, and never | 1 in each |

The elections nearly ended, but each node still flooded its link once before it knew, and the servers sent 44 to 124 MB for one
entry. Heartbeats, probes and polls alone take about 30% of such a link. That gain did not justify resetting connections on the
path of every entry, so it was not kept.

A fix probably needs the bursts and also a way to send an entry only once, such as storing large bundles of set 0 beside the log.

The trial's control, at 2 Mbit/s, is unsteady too. With ten run at once, it took 85, 113, 132, 166 and over 170 s before doors
[relayed renewals](short-lease-ends-before-a-cut-off-leader-hands-over.md) and elections followed the present round trip. It took 67, 77, 106, 154 and 160 s afterward, and
over 170 s in one separate run. Those two fixes do not cure the fault at 1 Mbit/s.

Three runs during the work on 0.8.0 reached terms 7, 13 and 14 in 170 s, and the servers sent 58 or 59 MB in each. Of the 17 times that a leader stepped down, 13 were for lack of a majority's answers, and 4 for the rule on crawling links.
So the heartbeats that are crowded out still matter most.

A fifth attempt guessed that the sixteen stripes were what flooded the link, and kept each bulk connection on one. That was wrong: none of five runs ended in 170 s, 3 to 9 leaders stepped down, and the servers sent 51 to 63 MB.
A whole fix would change both how every entry is sent and the order in which a door sends its bundles again, and was not built.

## Cost

None, since nothing was kept.

## Test

The expected failure `overload/one-large-append-on-slow-server-links-never-ends`.
