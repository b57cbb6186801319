# When events are gone from every disk

## Problem

A number is given once a majority of a set has synced the bundle. If that majority's disks are all lost, the log still says that the events exist.
The nodes reported the missing bundle or run, and reads failed rather than skip it. But the set never sealed again, feeds and backups stopped, and in time appends were refused.
The only way on was to restore a backup, which gives up everything since, in every set.

| Option | Verdict |
| --- | --- |
| Restore a backup | Stays, but it loses far more than the disks did, and ends every session |
| Go on by itself after a timeout | A disk that is only away would cost events |
| Leave holes in streams | Keeps the most. But every client, in every language, counts on a stream having no gaps, and the state would need a list of holes |
| Fill the holes with empty events | A reader would get bytes that nobody sent |
| Trim every stream of the set | Needs no search, and deletes streams that lost nothing |
| **Trim each harmed stream through its last lost event** | Chosen. Readers already know trims. The price is that stream's earlier events, so the command first lists what it would do |

## How

The log does not say which streams a lost bundle held. So the leader has every node list what it holds, and finds the number from which each stream is whole.
It asks twice, 3 s apart, since runs take the place of bundles meanwhile. It commits the trims first. Then each node stores a stand-in: an empty run, or a bundle under the name that rebuilt ones have.
A crash in between leaves reads failing, and the command can be run again.

An empty stand-in would let a feed pass the gap in silence. So it has one trimmed mark for each harmed stream, in the last lost piece before the stream goes on.

The whole-node simulation ends about a sixth of its seeds with such a loss, and found three mistakes in the first version:

- After a slot's move, the next event is in another set's run, which may begin before the lost piece. The stream was not trimmed, and reads failed for good.
- Marking every piece beside that run put one number twice in a window, which then could not be sorted. The leader now reads that event's index.
- Two nodes of four had an unsealed run whose bundles were gone, so nothing was lost, yet the others could not check it. A survey now makes those bundles again.

## What it does not do

A lost run's token ranges are gone too, so a worker that still asks about an append from that time may hear that it was not stored. A run that is damaged on every node was given up whole,
and [is now mended](bugs/accept-loss-deletes-events-with-sound-copies.md). A lost bundle [now leaves a gap](bugs/old-log-commits-an-entry-with-no-bundle.md), and [so do sealed events](bugs/accept-loss-trims-streams-whose-lost-events-were-sealed.md). A lost object in the archive was not found at first: see [archive-checks](archive-checks.md). The survey reads every index, and has not been timed on a large history.
