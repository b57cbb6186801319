# What readers are told

## Problem

Trying release 59b2783 from outside found five ways in which a caller got less than the truth, and no error. Looking for more of
the kind found four others. Each now has a test.

| Fault | Seen as |
| --- | --- |
| `Read` ended inside a batch | With batches 1–5 and 6–13 of 400 KiB events, it gave 1–6 |
| A position was accepted with another prefix or share | Skipped events, and exit code 0 |
| A feed that had delivered nothing passed over trims; over HTTP every feed did | Event 4 where 1 was due |
| `feed --position-file` saved before its output was safe | After `feed \| head -1`, the next run printed none of 999 unread events |
| A repeat over HTTP was "stored" with other bytes once trimmed, or with another cursor | |
| Found later: a feed's page could be "caught up" inside a batch | Caught up after 3 events of 8 |
| Found later: a stale read stopped early if it moved to a server that was behind | It ended at 3 in a batch of 5 |
| Found later: a follow from a time to come went on by number from the stream's end | It gave every new event at once |
| Found later: `--skip-trimmed` named one stream of each page, and counted some twice | |

## Where a read ends

The stream's end at the first page is a batch's end, so the client drops what lies past it. Reading on to the newest page's end
would also give whole batches, but never ends on a stream that is written faster than it is read.

## Positions

Version 2 adds 8 bytes of the prefix's SHA-256, the share and the number of shares. The whole prefix would give a better message,
at up to 255 more bytes in each page. Version 1 cannot say what it was for, so it is bound to the selection of its next use.

A call that converts the positions of N shares into M was not built. Positions inside a run are in the order of streams, so the only
common point is the lowest log index, and events would repeat anyway. Starting the new shares from now, and then letting the old ones catch up,
needs nothing new. For that, a page with no wait now stops at what was visible when it began, so a first page from now is always empty.

## The split into shares

Blocks of 4,096 ids gave three shares of a 1,024-shard pool 3,072, 0 and 0 events.

| Split | Adjacent ids | Ids at equal steps |
| --- | --- | --- |
| Id modulo shares | exact | all in one share if the step is a multiple |
| A hash of the id | 341 ± 15 for 1,024 in 3, and poor for a pool of 8 | as random |
| **Rows of N ids, each rotated by a hash of the row** | within 1 of even | as random: within 12.5% at 1,024 a share, for the 8 steps and 5 counts tried |

Only the last was run; the others are arithmetic. Evenness has a price. A block of a run holds many short streams, so every share unpacks nearly every block.
With 6 million events in 2 million streams (`BenchmarkHistory`, one run, 3 cores of a busy machine), one share catches up in 1.8 s. Eight shares take
10.2 s in all, against 2.7 s in blocks. Units that grow with the id would keep the saving, but not split a small pool that was made after a large one.
Sharing unpacked blocks among readers would win it back, and is not done.

Positions of version 1 keep their split, and so do their successors: with the new one they would skip the streams that changed share. A feed whose shares
mix the two splits has gaps that no single position can see, so the upgrade notes say to replace them together.

## Old trims and new ones

Removing the excuse for a feed with no event yet would have made a false alarm more common: any trim of any stream turned all old trims into "missed".
The state machine now notes the log index of each stream's last trim, at 8 bytes a stream in chunks that have one. That is exact. If the stream was trimmed after the feed began, and the feed
is still passing deleted events of it, then that trim took events that the feed had not delivered.

At first the index was left out of snapshots, since servers that loaded released snapshots at different indexes would differ in it for good. The snapshot's
index stood in, so a restart made a feed fail on trims that were older than the feed. Snapshots now hold the index of every trim since the first entry of
version 2, on which all servers agree. For an earlier trim they hold 0, and that entry's index stands in, which never hides a gap.

The native protocol still sends the list, and the Go client makes the error, so that released clients with `SkipTrimmed` keep working.

## When output is safe

A file is synced before the position is. For a pipe, there is no acknowledgement.

| Option | Why not |
| --- | --- |
| Refuse pipes, or run the consumer as a child for each page | Breaks the most common use |
| Wait until the pipe is empty | `head -1` takes kilobytes at once, so a small page counts as read |
| Then send the last byte by itself | Built first. Two shares that write to one pipe would then join their lines |
| **Then send the last event by itself** | Chosen. A reader that comes back for it has finished with what it read before |

What is left: a reader that dies while it handles a page's last event loses that one, and one that queues its input (`sort`, a second pipe) loses its queue.
Such a consumer should save positions itself.

Three shares followed 1.35 million events in 9 streams, and were killed five times while servers were paused, with one server killed after that. Every event was printed.

## Repeats

| Option | Why not |
| --- | --- |
| A digest of each stream's last batch in the state | A cost on every append, and only the last batch |
| Answer "conflict" to whatever cannot be compared | Tells an honest retry that it was not stored |
| Ignore a cursor that a later batch has replaced | Confirms a cursor that was never stored |
| **Compare with what still exists, and otherwise say so** | Chosen |

Trimmed bytes stay in the store until their space is reclaimed, so they are compared too. The latest cursor is in the state. An earlier one is in the log entry
that the stored event names. So a prompt retry gets an exact answer, and the append path does nothing new. After that the answer is `TRIMMED`: the token stored
those numbers, which tells a client that never changes a batch all that it needs.
