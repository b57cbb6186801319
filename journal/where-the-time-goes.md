# Where the time goes

This is the main job at full size on one machine: `harborline` with TLS, 40,000 workers, 2 million shards and 500,000 events/s, for 15 s.
One VM of 32 cores (AMD EPYC, one ext4 disk) held three servers, four gateways, the 20 processes of the fleet and the readers. The code is that of "journal: say how readers catch up, and why a group fell behind".

```sh
go run ./bench/where scenarios/harborline.toml duration=15s warmup=4s seed=$RANDOM
```

That prints all but the stages and the limits. Those need [`commit-by-turns.diff`](patches/commit-by-turns.diff), which traces each bundle across the processes.
The tables are of one traced run with 0.08% steal, which kept every promise.

## Beside release 0.7.0

Each commit ran under its own lab, in turn, for 12 s with new seeds and without `release.pgo`. Every run kept every promise and lost no lease. The first two pairs are of an earlier commit, with the tracer built in and off, on another VM.

| Pair | Build | Steal, % | p50, ms | p99 | Longest | The nodes' µs for an event | Bytes to disk for an event |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.7.0, and now | 27.5, 0.2 | 171, 7.2 | 1,163, 20.7 | 2,907, 143 | 22.9, 26.7 | 480, 1,133 |
| 2 | | 0.0, 0.0 | 5.8, 6.0 | 11.8, 13.5 | 48, 41 | 26.3, 26.3 | 1,151, 1,181 |
| 3 | | 2.1, 0.2 | 9.9, 6.8 | 61.2, 14.2 | 190, 46 | 28.1, 26.9 | 967, 1,146 |
| 4 | | 0.1, 0.1 | 6.1, 5.9 | 12.6, 13.2 | 35, 35 | 27.0, 26.1 | 1,189, 1,211 |
| 5 | | 0.1, 0.1 | 5.7, 5.9 | 11.4, 12.7 | 28, 135 | 26.6, 26.5 | 1,225, 1,191 |

**The targets of 10 ms, 5 ms, 24 µs and 830 bytes are all missed.** The median, the CPU and the bytes are as in the release. **The p99 is 0.6 to 1.7 ms longer in all three fair pairs.** That is near the spread between runs, and we have not looked for a cause.
[The cost of runs](cost-of-runs.md) says where the bytes go.

## Beside the limit

The load is offered on a schedule, so the job's length says nothing. What can be shorter is each wait, the CPU and the start.

| | Measured | Limit | Times the limit | How the limit was counted |
| --- | --- | --- | --- | --- |
| An append, p50 | 6.1 ms | 2.5 ms | 2.4 | The disk syncs six files of 56 KiB in 0.56 ms, and an append waits for one and a half such rounds. Add six messages at 0.03 ms, 0.45 ms of a gateway's work on a bundle, and 1 ms in the lab's own passes |
| An append, p99 | 13.4 ms | 4 ms | 3.4 | The same, with two whole rounds at their p99 of 0.82 ms, and twice the lab's mean for one of its two passes |
| The nodes' CPU for an event | 26.6 µs | 12 µs | 2.2 | The kernel's UDP takes 5.1, as in a bare loop. The rest is a sum of estimates, such as [the event path's](event-path-roofline.md) |
| The start, up to 90% | 7.5 s | 6.2 s | 1.2 | Its 200 s of CPU, spread over all cores. That takes today's cost of a handshake and a grant as given |

## Phases

| The start, in s | Half | 90% | The last |
| --- | --- | --- | --- |
| Shards that have a holder | 6.9 | 7.5 | 7.7 |
| Workers that have connected and got a shard | 6.9 | 7.5 | 9.6 |
| Machines in which all workers have | 7.6 | 7.7 | 9.6 |

The lab's record has no time for a connection by itself. One or two machines of 20 make the long tail of 1.9 s. All shards had holders by then, so their last workers waited for shards to be handed over.

| Single requests, in ms | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| An append | 6.1 | 13.4 | 25.7 |
| One to the hot shard | 6.5 | 14.2 | 24.7 |
| The lab's own delay in sending, which both include | 0.5 | 2.9 | 5.9 |
| A follower's lag, from when the event was due | 8.7 | 17.0 | 25.7 |
| A read of history | 3.7 | 11.5 | 23.1 |

| An append's stages, in ms | Mean | p50 | p90 | p99 | Mean in the slowest 1% of bundles | It is their longest stage, % |
| --- | --- | --- | --- | --- | --- | --- |
| The lab sends it | 0.60 | | | 2.7 | | |
| Until the door's next read | 0.56 | | | | | |
| Reading | 0.48 | 0.28 | 0.82 | 1.5 | 1.00 | 5 |
| Packing | 0.18 | 0.13 | 0.32 | 0.8 | 0.33 | 2 |
| To the leader's reader | 0.25 | 0.14 | 0.56 | 1.6 | 0.95 | **15** |
| Waiting for the round | 0.55 | 0.56 | 0.92 | 1.2 | 0.71 | 1 |
| To the server that completes the majority | 0.30 | 0.27 | 0.56 | 1.3 | 0.55 | 3 |
| Behind its last write | **0.42** | 0.34 | 0.93 | 1.6 | 0.58 | 4 |
| Its log's write and sync | **0.73** | 0.66 | 1.10 | 1.8 | 0.90 | 3 |
| The rest of its record's | **0.26** | 0.16 | 0.63 | 1.2 | 0.43 | 3 |
| Its acknowledgement | 0.25 | 0.15 | 0.55 | 1.4 | 0.77 | 10 |
| Waking apply | 0.17 | 0.04 | 0.43 | 1.4 | 1.90 | **15** |
| Apply | 0.26 | 0.17 | 0.47 | 1.3 | 1.52 | 9 |
| Until the door's reader has woken for earlier results, and is through with them | 0.17 | 0.00 | 0.52 | 1.9 | 1.20 | **20** |
| To that reader | 0.18 | 0.08 | 0.46 | 1.5 | 0.72 | **13** |
| Sending the answers | 0.49 | | | 1.8 | | |

The means are over events, and the percentiles over bundles. The lab then reads the answer at its next pass.

## What the processes did

Each cell is the mean number of threads in that state, from `/proc`. A thread that is in none of them sleeps until a message or a timer comes. The kernel's time is mostly sending and receiving:
in a profile of the gateways, UDP alone was 4.8 µs of an event's 11.7.

| | Computing | In the kernel | Ready, but waiting for a core | On the disk |
| --- | --- | --- | --- | --- |
| **Under load.** 8.6 cores were idle | | | | 85% busy, with 572 MB/s in 14,900 requests a second |
| Three servers | 5.0 | 2.3 | 3.5 | 2.2 |
| Four gateways | 2.5 | 3.5 | 2.8 | 0 |
| The fleet | 4.5 | 3.6 | 3.2 | 0 |
| The readers | 0.6 | 0.2 | 0.7 | 0 |
| **The start, up to 90%.** 4.6 cores were idle | | | | 29% busy |
| Three servers | 2.9 | 1.6 | 8.0 | 0.5 |
| Four gateways | 5.1 | 1.7 | 10.0 | 1.2 |
| The fleet | 12.5 | 2.8 | 13.6 | 0.4 |

The last column counts every sleep that cannot be interrupted. A gateway uses no disk, and we did not find what its threads wait for in the start.

## Why the slowest 1% were slowest

| Suspect | Finding |
| --- | --- |
| A slower machine, or more work | No. The worst of 20 machines had 6% of the slow appends. The four gateways carried the same load, and had 22 to 32% of the slow bundles each |
| **Waiting for a thread to run** | The five stages that only hand a message or a job to another thread were the longest in 73% of the slow bundles. Together they take 0.41 ms at their medians, and 5.5 in those bundles |
| The shared disk | Its three stages were the longest in 10% |
| A server's collector | It ran for 4% of the time, which had 25% of the slow appends, and 7 to 20% in three other quiet runs. A gateway's had none |
| Sealing | It ran for 77% of the time, with 92% |
| Snapshots | They ran for 26% of the time, with 49% |
| The lab itself | Its delay in sending had a p99 of 2.7 ms |
| A few bad moments | Half of the slow appends fell in 2% of the time. But even the best second had a p99 of 11.2 ms, and the median one 12.2 |

## What we tried

[The commit path](commit-path.md) has the latest trials. Those below are of bdd339ba, with [`where-by-turns.diff`](patches/where-by-turns.diff).

The nodes mostly wait: for the disk at the median, and for a core in the tail. A test of the disk alone showed that **it charges for requests, and hardly for bytes.**

| Files that are written and synced at once | 4 KiB each, ms | 56 KiB | 112 KiB | 56 KiB, past the page cache |
| --- | --- | --- | --- | --- |
| One | 0.15 | 0.17 | 0.23 | 0.17 |
| Three | 0.30 | 0.35 | 0.41 | 0.34 |
| Six, as for three logs and three records | 0.46 | 0.56 | 0.64 | 0.44 |

Eight variants then took shuffled turns of 400 ms, about 12 each, in two runs with 0.4 and 2.9% steal. A *usual* p99 is the median of the turns' own. A server had seven threads, and a gateway four.

| Variant | p50, ms | p99 | Usual p99 | Verdict |
| --- | --- | --- | --- | --- |
| None | 7.3, 8.7 | 20.5, 21.8 | 15.5, 19.4 | |
| The record is written past the page cache | 6.9, 8.3 | 16.4, 27.4 | 14.0, 19.5 | Its syncs are 0.1 ms shorter, and the tail is the same |
| Five threads in a server | 7.1, 7.3 | 15.8, 20.8 | 13.9, 14.2 | Reads of history take 5 to 7 ms longer |
| Rounds 1.3 ms apart, and not 0.85 | 6.8, 7.2 | 16.5, 19.2 | 12.8, 14.7 | It may gain, but it [costs `three-zones` 0.4 ms](one-rule-for-rounds.md#designs-for-the-round) or more |
| Rounds 1.5 ms apart, and the door's reads 1.1 | 7.2, 7.8 | 15.3, 24.2 | 12.9, 16.0 | No better than that |
| Background jobs write 64 KiB at once, and not 256 | 6.8, 6.8 | 37.1, 15.9 | 11.8, 12.5 | The disk took fewer bytes in its turns, so it may only have left its work to the others |
| zstd in one zone too, for a fifth fewer bytes | 8.1, 9.5 | 19.6, 26.9 | 19.2, 22.8 | Worse. We had guessed that bytes filled the disk |
| **No syncs at all,** as a bound | 4.7, 5.0 | 11.0, 13.9 | 9.1, 11.8 | |

None is kept. The variants that should change little differ among themselves by as much as the best ones gain.

## Beside release 0.6.0

Commit 2db00c71 ran in turn with daddc1d4, which had [the mended lab](mending-the-lab.md), on one VM with TLS, new seeds and a warm-up of 3 s. Every run kept every promise, and lost no lease.
The tenth has 4,000 workers on two machines, 200,000 shards, 50,000 events/s, one gateway and all the readers. Neither build used `release.pgo`.

| Load | Build | Steal, % | p50, ms | p99, ms | The nodes' cores | Bytes to disk for an event | Start, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `harborline`, 15 s | 0.6.0 | 3.3, 1.4, 0.4 | 19.7, 11.8, 7.5 | 127, 44.5, 16.1 | 13.9, 13.4, 13.2 | 664 to 934 | 52, 52, 44 |
| | Now | 0.1, 0.1, 0.1 | 6.0, 5.8, 6.1 | 12.1, 11.9, 11.7 | 13.2, 13.2, 13.5 | 1,176 to 1,221 | 11.7, 10.7, 9.6 |
| A tenth, 5 s | 0.6.0 | 0.0, 0.0, 0.0 | 3.5, 3.7, 3.5 | 5.8, 6.3, 6.2 | 4.1, 4.2, 4.2 | 1,853 to 1,873 | 3.2, 2.5, 2.5 |
| | Now | 0.0, 0.0, 0.0 | 3.0, 2.8, 3.0 | 4.8, 4.5, 4.7 | 4.7, 4.4, 4.7 | 2,252 to 2,264 | 2.4, 2.3, 2.2 |
| `three-zones`, 7 s | Now, by itself | 3.4, 0.2, 0.0 | 12.0, 10.9, 10.9 | 19.8, 16.0, 15.4 | 11.2, 11.0, 10.3 | 1,103 to 1,120 | 7.9, 7.7, 7.1 |

Only the last pair at full size is fair, since the release had more steal in the others. There the p99 fell by a quarter and the median by a fifth, for the same CPU.
**Two figures are worse than the release's:** a tenth of the load takes about a tenth more cores, and the disks take a fifth more bytes or worse.

## What stands in the way

1. **The nodes share their cores with the lab, and wait behind it while cores are idle.** On average 10.2 threads were ready and not running, beside 8.6 idle cores. This guest's kernel is started with `sched_vcpu_pack=15`, which by its name packs threads onto few cores.
   We did not try it without. [With the servers, the gateways and the lab each on cores of their own](commit-path.md#what-the-machine-adds), the median was 5.07 ms and not 5.81, and the p99 8.6 and not 11.5.
2. **Six files share one disk,** whose time grows with their number. With no syncs the median was 4.05 ms and not 5.85, and the p99 8.0 and not 11.9. The log's sync takes 0.73 ms, where one file alone on the idle disk takes 0.17.
3. **The lab takes 8.9 cores,** and about 1 ms of each wait.
4. **The CPU has no large item.** Of 25.9 µs in a profile, the kernel's UDP took 4.8, sorting, checking and copying runs 3.3, Raft and its messages 2.5, Go's scheduler 2.4, readers 2.1, and the log and the record 1.7.

[Removing single wake-ups](commit-path.md#the-proposals) from the commit path gained nothing.
