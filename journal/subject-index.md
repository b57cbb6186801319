# An index of subjects

## The problem

A parcel has about 25 events, in any of 2 million streams and spread over days. Finding them meant reading every event. They are to be found among 200 million in 30 ms,
with no memory for each subject, and for at most 15% more CPU and disk. [subjects](subjects.md) says how a subject travels.

## The least that it can cost

To name one of a window's 7,000 blocks takes 13 bits. To err once in 512 runs takes 9 more, and sorted keys need about 1.5 to say where each lies. So the floor is 3 bytes for an event, and one small read for each run.

| Option | Why or why not |
| --- | --- |
| A table of subjects in the state | Memory for each of 5 billion parcels a year |
| A Bloom filter for each block | About 2 bytes an event, but a lookup reads all the filters, 400 MB for 200 million events |
| The subjects themselves, sorted, in pages as spans are | Exact, but at least 10 bytes an event, and the pages' directory would grow in memory |
| **Sorted hashes in buckets, with a directory on disk** | Chosen. About 3.1 bytes an event, two reads for each run, and a few numbers in memory for each open run |

The other options were worked out on paper only.

## Decisions

- **The index is part of the run, and the writer derives it from the events.** So merges, trims, erasures, backups, the archive and repairs cover it with no code of their own. Each check of a run also derives the keys again, and compares their sum with the index's.
- **A key names a stretch of the file, not a block.** The top already finds a page by its offset, so nothing more is kept.
- **A merge sorts its keys 2 million at a time, through a scratch file.** One of 256 windows would otherwise hold 2.4 GB. So does [a rewrite in a backup, a prune or a restore](bugs/backup-holds-a-trimmed-runs-whole-index-in-the-nodes-memory.md).
- **Trimmed and lost events are listed too,** under two fixed hashes. A follower must hear that it may have missed some, and would otherwise have to read every page of spans. A feed's first page skips the trims, since it cannot have missed any.
- **A door adds 3 bytes of each subject's hash to its bundle.** Without them every node would unpack every bundle, for about 0.7 µs an event in all, or a lookup would unpack a whole window, for 250 ms.
- **A rare subject's events come in the log's order.** A run is sorted by stream, which would shuffle a parcel that changes shards. With more than 128 blocks in one run, the run's order is used, so that a page stays bounded.
- **A read of one stream still walks its spans,** and skips only the blocks. It thus finds gaps, trims and moves between sets as any read does.

## Measured

`BenchmarkParcels` makes 1,000 lookups on one node, in unmerged runs of 1.2 million events that are in the page cache. Its payloads are zeros, so a stretch has more blocks than it would. The machine had about three times as many runnable threads as cores.

| Events | Runs | p50 | p99 |
| --- | --- | --- | --- |
| 20 million | 17 | 2.7 ms | 4.8 ms |
| 200 million | 167 | 4.5 ms | 21 ms |

So a run costs about 12 µs. With the lab's payloads, 16 million events and a connection between, it was 1.6 and 4.6 ms. From a cold disk, add two reads for each run and two for each event: about 40 ms for 200 million at 100 µs a read, which we did not measure.

A year of 5 billion parcels is 125 billion events. That is about 1,000 runs on the nodes' disks, or 6,800 with an archive, and 390 GB of index on each node. Past the 768 runs that stay open, a feed reads only the end of each run, with four small reads.
On paper a lookup then takes 0.15 s from memory and 3 s from a cold disk. Archived runs are now found through [locators](locators.md).

`BenchmarkHistory -subjects` gives each event a subject of 12 bytes, which is 5% of it. One run each, side by side:

| | Without | With |
| --- | --- | --- |
| Bytes in an unmerged run | 96.5 | 111.0 |
| Bytes in a merged one | 74.0 | 85.3 |
| Sort, check, merge and its check, ns | 1,451, 393, 1,446, 555 | 1,694, 479, 1,639, 604 |

So the disk grew by 15.0 and 15.2%, of which three quarters is the subject itself. Storage takes about 0.7 µs more, which is 4% of the servers' CPU.

## A column of subjects

That was just over the limit. These subjects have ten random digits, or 4.2 bytes of entropy, so with the index the floor is 7.3 bytes, or 9.8% of a merged run. Among the payloads each took 8.2 bytes in zstd,
whose one table of symbols must also serve the JSON, and 11.4 in MinLZ, which has no such table.

| Option | Gain |
| --- | --- |
| Fewer bits in the index | An eighth of a byte for each doubling of the lookups in vain |
| Pack each position of the subjects into as few bits as its range needs | 5.2 bytes for a subject on paper, but nothing for subjects that repeat, and a format of our own |
| **A block's subjects in a zstd frame of their own, less their common prefix** | 4.9 bytes, measured |

| | Without | With | Growth |
| --- | --- | --- | --- |
| Bytes in an unmerged run | 96.5 | 104.3 | 8.0% |
| Bytes in a merged one | 74.2 | 82.3 | 10.8% |
| Sort, check, merge and its check, ns, on a busy machine | 2,011, 419, 1,731, 464 | 2,314, 499, 2,009, 587 | 0.8 µs, where it was 0.6 |

In `bench/inbox`, whose 200 streams compress better, the runs grow from 58.5 to 65.3 bytes, or 11.6%. The servers' CPU for an event was 18.1, 18.0 and 18.6 µs with subjects, and 18.3, 18.3 and 17.4 without.
`BenchmarkParcels` on ten quiet cores gave a p50 and p99 of 7.9 and 13.8 ms among 20 million, and 9.1 and 15.9 among 200 million. Its medians have thus risen by 5 ms. Its blocks of zeros are now so small that a stretch has
about twenty, all of which a lookup unpacks, which we take for the cause. With the lab's payloads a stretch has two, and the median was 2.5 ms on a busy machine.

zstd's fastest level leaves input with no matches as it is, unless it is told otherwise. A reader joins each subject to its payload again, which copies the block once, so that no other code knows of the column.
Real payloads often repeat their subject, which then costs only a match where it is. Such a block gets no column. Nor does one without subjects, so the main job's bytes are unchanged.
