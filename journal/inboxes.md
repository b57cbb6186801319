# Inboxes

## The problem

Scans arrive at any ingest server, and only a shard's holder can append. A tracking system that was built on 038032ff tried both ways around that. Taking the lease for each scan gave
341 scans a second on a shard. Forwarding to the holder stalled scans for 11 s in a crash, and stored 677 twice in a pause. It had 435 lines, of which about ten were about parcels.
`examples/tracking` now has 148, though it keeps no checkpoints.

## Who numbers the events

| Option | Against it |
| --- | --- |
| A door holds each partition's lease, and the other doors forward to it | A second hop, and a takeover of one lease time after each crash. The table of producers would need a cursor far over 128 bytes |
| A command in the log | The events would pass through the voters and protobuf, in the lane of acquires |
| A new kind of head in a bundle | Doors, windows, tallies, repairs and salvage would all have to learn it |
| **A block's save, whose parts apply already numbers** | A head of about 50 bytes, where an append's has 13 |

An inbox is thus a pool of one block that is never dealt, and no storage code changed for it. A partition is never granted, so each publish fails the fence. Only there does apply ask whether the shard is an
inbox's, and an append that passes the fence runs no new instruction.

## How a producer numbers

The first plan was Kafka's: a record for each producer in each partition, so that partitions could lie in different sets. But an HTTP caller does not know the partition. Its numbers would have
gaps within each one, and the rule would be "a number up to the highest is a repeat". If call 7 overtakes call 5, that rule drops call 5 and says "stored".

Only numbers without gaps can tell a late event from a repeat, and those need one record for each producer, over all partitions. [Sets are applied in parallel](parallel-apply.md), so that record needs all partitions in one set.
That is the price: one inbox gets what one set can take, about a million events a second. In return a publish is atomic, a batch has one head for all its partitions, 200 producers on 1,000 partitions take 200
records and not 200,000, and the Python and TypeScript clients need neither the hash nor a queue for each partition.

Events are numbered, and not batches, since a later process cuts its batches elsewhere. A verdict cannot keep half of a part, so a batch that overlaps the stored ones is refused. The sender then asks for the
producer's next number, and sends the rest. That one query also explains every other refusal, so apply needs no new status.

A process that uses an old id for new events would lose them as repeats. So the record has checksums of the producer's first and latest event. Checksums of all would be unbounded, and fingerprints in the runs
would cost bytes on every event, and could not be found by a producer's number. Version 6 adds [a running checksum](taken-events.md#repeats) for the events between those two.

## Forgetting

A forgotten producer's event 9 is easy to refuse. Its event 1 looks exactly like a new producer's.

| Option | Against it |
| --- | --- |
| Forget after a time, as JetStream does with message ids | The late retry is stored again |
| A Bloom filter of forgotten ids | It fills, and then refuses every new producer |
| The id holds its time of birth, as a UUIDv7 does | One clock that is a year ahead would lock out all others |
| **The inbox issues the id, which holds its count of producers so far** | A round trip before the first publish. The Go client needs one anyway, to find the inbox |

The inbox keeps the highest birth that it has forgotten, and refuses an unknown id that is no younger. Names that users choose have no birth, so they are never forgotten, and may take half of the table.
A door lends its own producers to HTTP calls that name none, since it sends bundles again after a failover. It reuses them, so such calls push nobody out.

A record takes 40 bytes and a map's entry. Opening a snapshot copies the table, which takes 2.4 ms for a full one of 65,536. Many full inboxes would need copying on write, as shards have.

## How many publishes are on their way

`bench/inbox` on 32 cores sent 500,000 events/s from 200 producers, each with a TLS connection, to 200 partitions on three servers. The same events were also appended by 200 workers.

| Rule | Publishing's p50 | Its p99 | Appends' p99 |
| --- | --- | --- | --- |
| At most 8 | 9.9, 9.6, 13.1 ms | 30.3, 27.4, 38.4 ms | 19.6, 16.4, 23.6 ms |

The guess had been that a window of 8 adds an eighth of a round trip. But answers come in bunches, so the window fills in the first half of a round trip, and the other half's events wait
for it. Now the next publish waits for one more event for each four that are on their way, up to 64. That needs no timer.

The first rule missed the target of 1.5 times the appends' p99, at 1.55 to 1.67 times. The new one missed it by more, at 1.89, 1.89 and 2.01 times, so the window had been a wrong guess too.
The cause was garbage. A publish left 960 bytes of it beyond what the benchmark makes, and an append none: a copy of the event, its coded form, and a request. With a heap of
15 MB, the sending process collected 28 times a second, where the appending one did so 3 times. A producer now keeps its answered calls, and up to 128 KiB of each kind of buffer.

| Runs of 5 or 6 s, in turn | Publishing's p99, ms | Appends' p99 | Ratio |
| --- | --- | --- | --- |
| With the garbage | 24.1, 26.4, 26.5 | 12.8, 13.9, 13.2 | 1.89 to 2.01 |
| With 140 bytes of it | 18.7, 15.1, 15.5, 15.1, 15.2 | 15.9, 11.7, 11.8, 11.9, 12.0 | 1.18 to 1.31 |

The host stole at most 1.3 s of CPU in each. A sixth pair is left out, in which it stole 52 s from the appends. The medians are now 5.9 and 5.2 ms, and a publish costs the servers 9% more CPU than an append.

## Handing a parcel over

A publish from inside `ReadInbox` would be repeated after a takeover, and its number would have to be kept in the cursor. The example appends the notice to a shard of its own block, and publishes that
stream under its own numbers. This needs no fence: a paused holder that wakes sends the same events under the same numbers.

## What the tests found

- **[Fixed later](bugs/burst-keeps-later-runs-from-merging.md):** seed 2256 of the simulation failed in about half of its runs, because the cluster stays degraded with some 280 runs waiting to be merged. It has windows of 4 KiB, merges two runs at a time, and
  syncs in 20 ms. It passed 4 of 4 runs without the producers, and failed 3 of 4 without subjects. So the producers' extra log entries seem to be more than such a node can merge. No event was lost or repeated
  before the run stopped. The five fixed seeds with the nearest setups passed all of 86 runs.
- `pool shrink` took an inbox, and would have left its subjects without partitions.
- The simulation found at once that opening a forgotten producer gave an error that did not match `ErrForgotten`.
- An inbox's metrics were shown to keys of other prefixes, since the filter went by the label `pool`. Reading that filter found it.
