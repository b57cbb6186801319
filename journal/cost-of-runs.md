# The cost of runs, and the bytes that reach the disks

## The problem

Upkeep is to carry 1.2 million events/s on servers that also serve the appends. In profiles of three servers at 500,000 and 800,000 events/s it took nearly half of their CPU.
A quarter of that was zstd's encoder, 23% the three checks of each merge, 8% the check of each window, and 14% system calls. A check also ran on one core, and a merge on two.

## The limits

`BenchmarkMerge` times each step on five kinds of traffic, and the codecs alone on the same blocks. The machine's other guests made like runs differ by half. So the builds took shuffled turns on three cores,
and each figure is the best of 12 to 36, in ns of CPU for an event. The files were in memory. For the lab's events zstd takes 820 ns to pack and 260 to unpack, and MinLZ 280 and 120.

A limit adds up the codecs, about 40 ns for an event's hash, and 30 to 170 for reading, writing and checksums. In Harborline's traffic a merge copies the blocks of three events in ten.

| Traffic | Step | Limit | Before | Now | Medians |
| --- | --- | --- | --- | --- | --- |
| Harborline, 16 windows | Writing a sorted window | 530 | 613 | 572 | 838, 763 |
| | Merging | 750 | 1,062 | 911 | 1,623, 1,100 |
| | Checking the merge | 330 | 369 | 349 | 501, 412 |
| 256 small windows | Merging | 940 | 1,580 | 1,268 | 2,250, 1,904 |
| | Checking | 330 | 399 | 371 | 549, 555 |
| With subjects | Merging | | 1,454 | 1,233 | 2,120, 1,919 |
| | Checking | | 434 | 414 | 615, 631 |
| Events of 40 bytes, spread evenly | Merging | 240 | 501 | 407 | 794, 674 |
| | Checking | 90 | 224 | 179 | 318, 292 |
| Random bytes, in appends of 20 | Merging | 310 | 389 | 317 | 627, 543 |
| | Checking | 170 | 142 | **181** | 235, 281 |

The last row is worse, since the heads' own frame now has tables to read where all was stored as it came. Verifying a run's checksums takes under 60 ns.

**Sealing as a whole is no cheaper.** In `BenchmarkHistory`, on the busy machine, a sort took 2.0 to 2.2 µs before and after, where that hour's codecs and copies allow 1.25. Its check took 0.52 to 0.62, where they allow 0.37.

One merge of 256 windows with 51 million events took 0.82 µs an event with two helpers, and its check 0.26, while other tests used the same three cores. With 15 million events and nothing in the page cache they took 0.70 and 0.26.
That disk reads 8 MiB ahead. The default windows are five times as large, and such a merge has still not run.

## What each change gains

| Change | Gain |
| --- | --- |
| A block's heads and its payloads get a frame of zstd each | A merged run has 65 bytes for an event and not 71, or 27 and not 31 with small events. Packing and unpacking take as long as before |
| A merge inherits its parts' sum, less what it leaves out. It had hashed each event, and unpacked the blocks that it copies only for that | About 0.15 µs, by the profile |
| With no helper, each block is compressed at once, and not in a batch of 16 | 5% of a merge of 16 windows, 16% of one of 256, and nothing with small events |
| A merge prefetches each part's next event | About 4% |
| Heads and spans are read in rows | About 4% of a check |
| A check by the sum gives a share of the blocks to each helper | With two, 0.19 µs by the clock and not 0.53, for the same CPU |
| Helpers last for the whole run, and the writer compresses too when they are busy | With one, 0.79 µs by the clock and not 0.90. With two, 0.58 and not 0.69 |
| The room for a run's keys doubles | 52 bytes of garbage for an event with a subject and not 81, in a merge of a million |
| A patch that must pack a block more tightly keeps its column of subjects | Of 12 patches of 1,800 blocks each, none failed and not two. Before the two frames, four of four had failed. A failure has the whole object written again |

**The two frames were a surprise.** The payloads alone take 54.7 bytes and the heads 11.6 with no compression at all, but together they took 71.9. A frame has one Huffman code, and the heads' random bytes lengthened the codes of the text.
It needs no new version, since every release gives a block to a decoder that reads consecutive frames as one. While a set has nodes of both releases, their runs of one window differ, and each then checks its own against the bundles.
The checks are as strong as before: every event of a merged run is still unpacked and added up, and its sum is held against the parts' own.

## What did not help

| Option | Result |
| --- | --- |
| Varints with no branches | A check took 10% longer. Their lengths can mostly be predicted, and each then waits for the one before |
| Prefetching a sorted window's events one by one, instead of loading 128 at once | The 230 ns moved into the prefetches. We take them for misses of the TLB under a hypervisor |
| Unpacking a bundle in a warm buffer, and copying it | No gain |
| Batches of 2, 4 or 8 blocks for the helpers | Within the noise |
| Snappy in assembly, converted to zstd | 74 bytes, in the same time |
| MinLZ at its lowest level for windows | 116 bytes and not 102, to save 150 ns |
| Huffman codes for all heads | 1.5 bytes fewer, for another table in each block |
| A new profile for the compiler | The old one, a new one and none were within 6% of each other on these steps, which is the noise |

## The bytes that reach the disks

Three servers write 1,120 to 1,180 bytes for an event in a run of 12 to 15 s, where release 0.6.0 wrote about 830. We counted every write by its file in a run of 7.4 million events, which is as many.
That run was overloaded, so its writes were larger. The first two rows are therefore worked out for Harborline's usual write of 560 events.

| On each server | Bytes | What it buys |
| --- | --- | --- |
| The log: 83 of entries, 6 of trailers and padding, 7 of pages that are written twice | 96 | The commit |
| The record, which takes the same entries | 88 | [One sync for each commit](one-sync-for-each-commit.md): 0.4 ms of the median, or 2.7 ms with syncs of 1 ms |
| The window's run | 97 | Reads by stream, and a log that can be cut |
| Zeros for new segments of the log, which come to 490 MB and end once snapshots free old ones | 66 | Syncs that change no metadata |
| Snapshots | 13 | |
| In all, and for three servers | 360, and 1,080 | The rest is probably the file system's journal |

**The whole step from 830 is the record,** which took one page for each write in 0.6.0. We keep it, for the shorter wait. A write of over 128 KiB skips it, and at a million events/s a server wrote only about 240 bytes for an event.
The zeros belong to a cluster's first half minute, so a server in the steady state writes about 295, and 360 once its merges have begun. Servers on separate machines wrote 310 to 410 while they merged.

## What stands in the way

- **zstd's encoder is two thirds of a merge,** and the codecs are three fifths of a sort. Only a weaker codec would cut that, and the archive would pay for it all year.
- Sealing in zstd at once would save 32 bytes of each node's disk and link, and cost about 0.7 µs. That suits a cluster whose links are full before its cores are.
- A check still unpacks the blocks that the merge copied, which is 0.12 µs on each node. Passing over them needs a sum for each block, and so a new format, and gains nothing where events have subjects.
- A window's index leaves 28 bytes of garbage for an event on each node. Readers hold its records with no lock, so they cannot simply be used again.
