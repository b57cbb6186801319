# The storage node

## Problem

Every server unpacked each event into a tail, sealed it into a run, and merged it twice: 1.4 µs an event to seal and 3.1 µs with one merge, on each of them.
A model with everything in memory said that keeping the log as level 0 and sorting once in a set would cost about 40 ns on each node and 1.5 µs on one.

## Measured

`BenchmarkHistory`: one node, 2 million streams, driftlab's payloads, 250 appends to a bundle and a hundred bundles to a sync, on a real file system. The times are the
whole process's CPU, in ns an event. Each row is one run of 3 or 4 million events, on 32 cores with a load average of 20 to 40, so they are rough.

| Change | Store | Index | Sort | Check | Bytes at rest |
| --- | --- | --- | --- | --- | --- |
| First version | 132 | 204 | 2,495 | 873 | 58 |
| **The memory for sorting is reused** (first window left out) | 166 | 173 | 1,674 | 812 | 58 |
| And the index is sized like the last window's, with its slots read ahead | 154 | 194 | 1,594 | 776 | 58 |

The profile of the first row had MinLZ at 0.86 µs an event, most of it in faults on new pages. The third change gained nothing, and was taken out.
Three nodes together thus spend about 3.5 µs, leaving out the network and the third node's copy. Storing and indexing are eight times the model, which had no file.

A stream's last 10 events took 95 µs at the median and 0.4 ms at the p99, and opening took 30 ms, both with only four runs. **We have not measured 300 million events,**
a live follower's lag, or tiny events. A start does not depend on the amount stored, except for listing the runs: it reads the headers of about three windows' bundles.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Is a run of this history? | Its name has the verdicts' digests at both ends, and must chain up to the ledger | Terms and marker files, which needed a stop and a restart, and proved nothing if a term was used again |
| A merged run that holds both histories | It lists the cuts inside it and each ended range's index, so its parts are written again as they were | Shortening it by the state, which left nodes with different boundaries |
| A lost run that no peer has | Once a majority says so, the run before the hole is taken on trust | Refusing everything before the hole |
| Checking | A sum of hashes of the events, from the bundles and from the run. It needs no memory and shares no code with sorting | Sorting again and comparing, at twice the time and 300 MiB |
| Cold reads over many runs | A filter of streams in each run: exact at 256 KiB for 2 million streams, and otherwise 8 to 16 bits a stream | Back-pointers, for which the sorter needs each stream's last run, also after a restart |
| Merging | Only small groups, groups due for the archive, and past 240 runs of a level. Level 1 goes to the archive | Archiving level 2, which is now 64 GiB of events and a second rewrite |
| A bundle that the disk lacks | Reads take it from a peer, and `complete` waits for the sync | Reading only what is synced here, with which a full disk stops reads |
| A bundle that is sent again | It is written again, unless this process synced it | Trusting a header found at the start, whose body may be torn |
| First kept numbers for a remote node | It asks for 4,096 streams at a time, during the call | Sending 2 million rows with every sweep |

## What went wrong

- **Deleting a set that a state no longer lists.** The model checker showed that such a state may be a former leader's, and that an old receipt counts again if the node is
  listed again. The node keeps the files.
- **A wrong run could block its window.** Its sorter had left the window to that run, and so never checked it, while the others waited for it to go. It now goes back for the bundles.
- **A failed write stayed a problem for good** on a node that got no more bundles. It now probes its disk.
- **A log that loses its end usually stops inside a window,** since heads are small. That window's bundles are long gone, so the set could never seal again.
  They are now made again from the run that is set aside, without their cursors.

### A failed sync that a restart forgot

Seed 130600519 of the simulation lost a committed append, once in about 5,000 runs. A node's sync of the bundle log failed, and the node was restarted before it had stored the bundle again.
Linux marks such pages clean, so the new process read the bundle, synced the file to no effect, and reported that it had every event. A replacement then ended on its report and one other.
A power cut took the first copy, a rollback the second, and the third was on the node that had been replaced. The Raft log [had always guarded against this](log-format.md#smaller-decisions), and the bundle log only within one process.

We first suspected the rule that ends a replacement, which had just changed. It had acted rightly on a false report. The seed passed 300 more times, so the cause comes from its story.
A scripted story, `TestANodeThatRestartsAfterAFailedSyncHasWhatItReports`, gives the same failure without the fix.

| Option | Why or why not |
| --- | --- |
| Truncate the segment when a sync fails | The process may be killed first, and the disk is failing |
| Count nothing found at a start as synced, and let the refill store it again | Each start would double the log, and would take one sync for every 8 bundles |
| Write only each segment's last batch again | The format does not show where a batch begins |
| **Write every record again, in place, at a start** | Chosen. If that fails, the node still starts and serves those bundles, but does not count them as synced |

The price is that a start reads and writes the bundle log's records once: for 128 MiB, about 120 ms in place of 9 ms, as a rough figure from a busy machine with a warm cache. Runs need no such care, since a draft whose sync fails is discarded before it has a run's name.

## What is left

- Events that only lost entries trimmed need an operator: see [runs of a history that was given up](replaced/abandoned-runs.md#with-storage-sets).
- Erasure must cover `runs`, `abandoned`, `bundles` and the spares. A reused segment keeps old bytes behind its new ones until it is dropped too.

## The rules in full

| Stage | Holds | Compression |
| --- | --- | --- |
| Bundle log | The bundles of about the last three windows, or up to 24 more while a door is slow. An index in memory says which streams each bundle holds, and a read unpacks only those that it needs | MinLZ and Huffman |
| Run | One window, sorted by stream and number | zstd |
| Merged run | 16 windows, or 256 after a second merge | zstd |

The nodes take turns to sort windows, and if one fails to or is slow, the next does. Enough other nodes to make a majority then fetch the run, and check it against
checksums of the events in their own bundles. The remaining nodes copy it. A window's bundles, and the entries of the Raft log that hold them, are deleted only once it is sealed.
Until a node has copied their runs, it keeps up to 256 MiB of sealed windows' bundles, where a window counts as at least 256 KiB and at most 32 MiB.
With more than 8 windows unsealed, doors slow the set's appends to the pace at which it seals. At 24 it refuses them.

A run has a name such as `000000000001-000000004522-L2-16456e-1671228b-08499384-….run`. This one covers the Raft log after index 1, through index 4522.
It has been merged twice (`L2`), holds 16,456 events in 1,671,228 bytes, and has the checksum `08499384`. The name ends with two hashes, which tie the run's start and end to the log.
When a run moves to object storage, its index stays on the node, in a file that ends in `.index`. Do not remove any of these files by hand.

Writing over an old file disturbs syncs less than allocating new disk blocks, so a node keeps some used files for that:

| Folder | Keeps for reuse |
| --- | --- |
| `bundles` | Segments of 32 MiB: as many as are in use, or 8 |
| `log`, on a server | Up to 2 GiB of segments of the Raft log |
| `spare` | Up to 2 GiB of replaced runs and snapshots. Further ones are freed there, 2 MiB at a time. The folder is emptied at each start, and when less than 4 GiB is free |

- A read finds its run by binary search. It skips the runs after the stream's last event, and those whose filter shows that they lack the stream.
- For each set, a node sorts one window at a time for every 8 cores, at least one and at most four, and [more while windows wait](scheduling-merges.md). Each sort takes about as much memory as the window holds.
- A read from a time does a binary search on the events' times. If a leader's wall clock went back, it finds one of the places where the times cross the given one.
- The range of numbers that each ended token stored is kept permanently, in under 20 bytes.

This benchmark measures one node alone, with 2 million streams and one event in each append:

```sh
go test ./internal/storage -run '^$' -bench History -benchtime 1x -timeout 1h -events 30000000
```
