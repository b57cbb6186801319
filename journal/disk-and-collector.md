# The readers' two regressions, the disk and the collector

## Problem

In `harborline`, followers of streams had come to lag 35 to 61 ms at p99, where they had lagged 20. Reads of history took 21 to 25 ms, and not 11. The p99 of appends was 13 ms or more, against a target of 10.
We suspected [the rule for rounds](one-rule-for-rounds.md) and [the threads](threads.md).

## Method

[`disk-by-turns.diff`](patches/disk-by-turns.diff) brings that entry's tracer up to date, and adds the readers, the disk's counters, the background jobs and the kernel's wake-ups. It applies to "audit, nodesim: undo two changes that eased
fault tests, and list an open bug". Variants took shuffled turns of 400 ms within a run, about 14 each, with TLS on a VM of 32 cores. **Only three of 16 runs at full size had under 1% steal,** and only one of those had turns. Five had over 12%, and show nothing.

## The regressions

This is that one run, with 0.9% steal. A server had eight threads and a gateway six, unless a row says otherwise. All times are in ms.

| Variant | Appends, p50 and p99 | From a commit to its push, p99 | Followers' lag, p99 | Reads of history, p99 |
| --- | --- | --- | --- | --- |
| None | 6.9, 15.1 | 36 | 36 | 13 |
| **Passes take no rest** | 7.1, 15.6 | **12** | **21** | 12 |
| **Five threads in a server,** about what its load gave it | 6.6, 13.1 | 56 | **55** | **30** |
| Four in a gateway | 6.9, 14.8 | 25 | 29 | 13 |
| Three in a gateway | 6.7, 15.3 | 32 | 31 | 13 |

The third column is for the oldest event of each page of a busy stream.

**The lag was a delay that made more delay.** The goroutine that serves all followers rested for as long as each pass had taken by the clock, stalls included. It worked for about half of the time already, so each stall left a backlog that it could hardly clear.
Fewer threads brought more stalls. A pass's p99 was 8 ms with the rests and 4 without. A server with at least four cores now takes none, since one goroutine cannot use more than a quarter of it.

**The reads of history followed the server's threads.** They took 29, 21 and 18 ms with four, six and eight, in a run with 3.3% steal, and 13 with six threads and no syncs. The rule counted CPU time, but the log and the record each hold a thread in a sync nearly all the time.

**The rule for rounds stays.** We did not run the old one again, but a follower began to apply 4 to 12 ms after the commit at p99 in every variant, so most of the lag came later.

## Where the slowest appends wait

| Stage, in ms, in the same run | Mean | In the slowest 1% of bundles |
| --- | --- | --- |
| The lab's machine sends the event | 0.63 | |
| Half the time between two reads of the door | 0.65 | |
| Reading, and packing | 0.77 | 1.85 |
| To the leader, and waiting for the round | 0.88 | 1.55 |
| To the server that completes the majority | 0.34 | 0.52 |
| **Behind its last write, its write, and the rest of its record's** | **1.81** | **3.30** |
| Its acknowledgement | 0.29 | 0.32 |
| Waking apply, and apply | 0.46 | 2.24 |
| To the door's reader of results, and behind earlier results | 0.48 | 2.59 |
| Sending the answers | 0.59 | |

**The one disk is the largest stage.** It was busy for 85% of the time, with 470 MB/s. The three logs and the three records take about 300 of those. With no syncs at all, in the run with 3.3% steal, the p50 was 5.2 ms and not 9.4, and the p99 12.1 and not 23.8.

**A server's collections hold a fifth to a third of the slowest 1%.** The 38 ms before their ends were 3% of the time, and had 31% of those appends in this run, and 20% in another. Snapshots had 26% of them in 23% of the time, and sorts 82% in 74%.
The three servers make 380 MB of garbage a second, of which log entries are 190 and the windows' indexes 35.

**Threads queue for a core while others are idle.** With 4 to 6% steal and eight to ten cores idle, a quarter to over half of the times that a node's thread became ready, it waited behind another thread. That took 0.2 to 0.8 ms on average, against 0.03 on an idle core.
It happened at a tenth of the load too, with 25 cores idle. This guest's kernel seems to pack threads onto few cores on purpose, so another machine may have a shorter tail. That is also why each further goroutine on an append's way gains nothing here.

## What did not help

| Variant | Steal, % | p50, and the turns' usual p99, without and with | Verdict |
| --- | --- | --- | --- |
| Rounds 1.4 ms apart, so that fewer writes queue | 8.1 | 13.9, 27.2; 13.0, 23.6 | The wait moves from the follower to the leader. In `three-zones` the p50 rose by 0.7 ms |
| Rounds and the door's reads 1.5 ms apart | 3.3 | 9.4, 21.7; 8.2, 14.1 | Within that run's noise: 0.4 ms apart gave 8.5, 19.0 |
| Two syncs, and no entries in the record, with rounds 1.4 ms apart | 8.1 | 13.0, 23.6; 14.4, 27.5 | The disk takes 330 MB/s and not 480, but the second sync costs as much as that saves |
| The same in the leader alone | 8.1 | 13.0, 23.6; 15.2, 30.5 | Worse |
| Slices of 200 µs from the kernel, so that a woken thread takes the core | 0.9 | 6.9, 13.7; 7.0, 13.2 | Threads then wait after being set aside instead |
| Packing on another goroutine, with reads 0.5 ms apart | 0.9 | 6.9, 13.7; 7.0, 13.3 | It costs 0.3 cores |
| The door's sockets side by side; shares of 32 answers; waking a thread to poll | 8.1 | 13.9, 27.2; 13.0 to 13.1, 26.0 to 28.6 | Within the noise |

Leaving every new segment of the log as a hole did not lower the disk's bytes, since segments are soon used again.

## Bytes between zones

A bundle crosses up to 2.7 times on average, and little else does. So the target of 220 bytes needs smaller bundles, or two crossings. These are the lab's events of 225 bytes, on one core.

| Events in a bundle | MinLZ and Huffman: bytes, and ns to pack and unpack | zstd |
| --- | --- | --- |
| 30 | 107; 440, 170 | 70; 1,750, 560 |
| 110 | 78; 870, 350 | 63; 1,460, 410 |
| 400 | 77; 700, 290 | 62; 1,500, 350 |

At $6 for a billion events against $0.30 for the CPU, zstd pays between zones. So a door that has a zone uses it, from cluster version 7. In one zone it would lengthen the door's one reading loop, which is about four fifths busy.
A dictionary [gains nothing](bundle-compression.md) at these sizes. Sending each bundle across each border once is a change of protocol, and we did not build it.

## Result

Three builds took turns on one VM, with TLS and new seeds. *Before* is "run, knownbugs: refuse a patch that is mostly padding, and drop the adoption's known issue". *Two* adds zstd, passes with no rest, and
[rarer collections](patches/rarer-collections.diff), which give a busy server up to 1 GiB more room. *Three* also gives a server two more threads, for its syncs. Every run that ended kept every promise.

| Scenario | Build | Steal, % | p50, p99, ms | Followers' lag, p99 | History, p99 | µs an event | Largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `harborline`, 20 s | Before | 0.09 | 6.5, 15.2 | 53 | 21 | 26.6 | 1,304 |
| | Before | 25 | 98, 780 | 1,110 | 399 | 21.8 | 1,353 |
| | Two | 3.1 | 7.5, 22.6 | 34 | 24 | 25.5 | 1,825 |
| | Two | 5.0 | 10.5, 28.1 | 44 | 30 | 25.4 | 1,883 |
| | Three | 1.7 | 8.7, 20.0 | 28 | 17 | 27.1 | 2,093 |
| | Three | 28 | 192, 1,122 | 3,662 | 1,290 | 22.4 | 2,438 |
| `three-zones`, 12 s | Before | 0.03 | 10.3, 14.3 | 14 | | 32.2 | 1,228 |
| | Three | 0.01 | 10.3, 14.3 | 14 | | 34.7 | 2,128 |
| A tenth, 8 s | Before | 0.01 | 2.9, 4.7 | | | 4.2 cores | |
| | Three | 0.01 | 2.8, 4.6 | | | 4.3 cores | |

One more run of each build did not end within 90 s, while the host withheld a third or more of the cores. **So no change here has been shown to shorten an append's wait, and no new build had a quiet run at full size.**

- **The passes and the two threads stay.** The readers did better with 1.7% steal than they had with none. By the turns, the threads may cost appends 0.3 ms at p50 and up to 2 at p99. Turns flatter few threads, since background work moves to the others,
  and [separate runs](threads.md#what-it-gains) showed no such cost. That is the first thing to time again.
- **zstd stays.** It took the bytes between zones from 273 to 226 for an event, and cost the gateways 1.9 µs, which is more than we had expected. The waits were the same.
- **Rarer collections are left out.** We had expected them to take a millisecond off the p99. In both quiet pairs they took nothing, for 500 to 900 MiB. The build that we kept, which is *Three* without them, has not been run at full size.
