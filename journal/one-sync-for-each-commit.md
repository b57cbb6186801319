# One sync for each commit

## Problem

Since 0.6.0 a commit waited for a sync of the log, and then for one of [the record](witness-in-the-record.md). With syncs of 1 ms, that added about 2 ms to an append, since it also waits for the write before its own.

## What we chose

A record that only names a write cannot be synced beside it. If it is one write ahead after a reboot, either the power failed in that write, or the write was confirmed and the disk went back, and both leave the same bytes.
So the record takes the entries themselves, in two slots that take turns. A start adds them to a log that ends just before them, which is right in both cases. An older log has lost writes, as before.

Votes, truncations, changes of members, the first write of a run and writes of over 128 KiB keep the two syncs. So does a cluster at version 6, since 0.6.0 reads only the copy of the witness.

| Option | Why not |
| --- | --- |
| Name the write ahead, and tolerate a log that is one write behind | It loses a confirmed write |
| Name it ahead, and refuse such a log | Ordinary power cuts need an operator (`ONLY_NAMES` in `models/record.pml`) |
| One slot | A torn write takes the last acknowledged one with it (`ONE_SLOT`) |
| Pad each slot with zeros, as the prototype did | An erasure must clear the last two writes anyway. It now cuts the file, as a stop and each run's first write do |
| Cut the file and write the copy with one sync | A power cut can leave the cut without the copy (`CLEARS_FIRST`) |
| Compare the log with the slot's last entry, as the prototype did | A later leader may have replaced that entry with one of an earlier term, and a power cut then looked like lost writes. A log that has gone on from the slot's beginning has taken its write |

A write that does not fit the log's disk is taken out of the record again, since a start on that disk could not add it. If the record's disk has no room for a slot, it takes the copy afterward.

## Cost

The record's disk takes the log's bytes, and holds recent events.

## What it gains by itself

One commit ran with and without the slots, in turn, on 32 quiet cores with one ext4 disk. The load was `harborline` with TLS, 10,000 workers, 250,000 events/s and a new seed each time. Every answer was right.

| Syncs | Design | Median, ms | p99, ms | The nodes' µs for an event | Bytes written for an event |
| --- | --- | --- | --- | --- | --- |
| 0.15 ms | Two | 5.78, 4.77, 4.58 | 17.1, 8.35, 7.65 | 35.4, 30.1, 29.6 | 980 to 1,028 |
| 0.15 ms | One | 4.70, 4.27, 4.24 | 9.06, 7.68, 7.28 | 32.5, 31.0, 29.3 | 1,290 |
| 1 ms more | Two | 10.1, 9.28, 8.99 | 15.0, 13.3, 12.6 | 29.5, 28.2, 26.8 | 644 to 917 |
| 1 ms more | One | 6.96, 6.56, 6.69 | 10.8, 9.73, 10.1 | 31.9, 28.4, 29.7 | 1,230 |

The first run had 4% of steal, and the others under 1%. So the median falls by 0.4 ms with quick syncs, and by 2.7 ms with slow ones, where rounds come more often and cost about 2 µs more for an event. The disks take a quarter to a third more bytes.
