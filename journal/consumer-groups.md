# Consumer groups

## Problem

The feed could be split into shares, but each user had to deal them to processes, notice a dead one, and keep positions where a
paused process could not move them back. All three are what a pool does for shards.

## A group is a pool

Its shards are the shares, and a share's cursor is its position. Dealing, failover, fencing, pausing, snapshots and the three clients'
lease rules are then the ones that exist. The service adds three things: it knows the prefix and the number of shares, so
that no two consumers can disagree about them; it refuses events on a share, which a group with no prefix would consume; and it
reads the positions to report lag.

A key has one prefix. A consumer must write under the group's name and read under the streams', and one key for both could
also write the streams. So the group lends the right to read, and its creator must have had it.

## A position that fits in a cursor

A position had a place for each storage set: 70 bytes with one set, 142 with three, and 2,338 with 64. A cursor holds 128.

| Option | Why not |
| --- | --- |
| Store the position as an event of the share | A group with no prefix would consume its own positions for ever, and they would need trimming |
| Longer cursors for shares | A shard's record, its snapshot and an append's head all rely on the bound |
| Varints | Shorter, but still growing with the sets |
| **Go through the sets in rounds** | Chosen. 114 bytes with any number of sets |

A round takes each set in turn from one log index to a later one, so the sets before the present one are at the round's end and the
rest at its start. Before, the feed took the set that was furthest behind. The price is that a feed that is far behind finishes one set
before it starts the next, so its lag stays high until the round ends. Ending each round where the first set's run ends would
interleave them, but would pass over another set's large run once for each small one. That was reasoned, not run.

## The cost of even shares

Neighbouring streams go to different shares, and a block of a run holds many streams, so each share that catches up unpacks nearly
every block. Runs of adjacent ids avoid that, but the split must be the same for all shares for ever, and ids alone do not say whether
they belong to a pool of 8 or of 2 million. A group can know: it takes the largest pool under its prefix at its creation, and splits that one into
64 runs or more for each share. It is worked out from extents, which never change, so nothing more is stored. A position carries its split.

CPU time to deliver 6 million events of 2 million streams (`BenchmarkHistory`, one run, with a load of 60 on 32 cores):

| Split | For each event |
| --- | --- |
| One share | 261 ns |
| Eight shares of single ids | 1,713 ns |
| **Eight shares of runs** | 466 ns |

Every share still walks the whole index. Plain feeds in shares, and pools that come after the group, keep the split by single ids.
The first version also used short runs, and gave three shares of 1,024 shards 340, 340 and 344. Runs now have 16 ids or more, or are not used.
A cache of unpacked blocks was not tried: it helps only shares that are at the same place on the same server.

## When a position is saved

After the loop's body, and the consumer waits for the commit. Not waiting would save a commit for each page, of up to 1 MiB, but a
consumer that is cut off would then go on with pages that the next holder also gets. With the wait, at most one page comes twice.
Empty pages are saved too. That keeps lag true on an idle feed, at one log entry for each share every 3 s.

A restored cluster refuses the old one's positions, and a group would fail for ever on them. A restore therefore clears them.

## A deadlock that the simulation found

With a group in the workload of the whole-node simulation, 11 of 463 runs ended with reads that never answered on some node. A reader that
lacked a bundle gave up its turn while it fetched it from a peer, inside the cache's once-only load. A second reader took the turn and
waited for that load, and the first could never get a turn back. Shares want the same bundles at the same time, so a group made it likely.
The first guess, that the new rounds of the feed went in circles, was wrong: a dump of the goroutines showed the two.

Readers now share only a load from the local disk, and each fetches for itself. Waiting without a turn was the other option, but
followers often wait for the newest bundle, and only 64 may wait that way.

## Exactly once

The group's position cannot commit with a row of another database. The example keeps the position in PostgreSQL and passes it to
`Pages`. The group still saves its own, which then serves only for lag.

## Telling a share that it has caught up

A share yielded only pages with events. If its last events filled a page, or it had none, the consumer never saw `CaughtUp`, and the audit's last consumer waited for good.
Yielding every empty page would wake an idle consumer every 3 s, so a share yields one only when the last page did not say that it had caught up.
A feed always yielded that page, but could hold it for a poll's 3 s. It now asks with no wait while it is behind.
