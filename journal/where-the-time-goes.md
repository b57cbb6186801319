# Where the time goes

This is the main job at full size on one machine: `harborline` with TLS, 40,000 workers, 2 million shards and 500,000 events/s, for 20 s.
One VM of 32 cores (AMD EPYC, Linux 6.18, one ext4 disk) held three servers, four gateways, the 20 processes of the fleet and the readers. The code is that of bdd339ba.

```sh
go run ./bench/where scenarios/harborline.toml duration=20s warmup=4s seed=$RANDOM
```

That prints all but the stages and the limits. Those need [`where-by-turns.diff`](patches/where-by-turns.diff), which applies to bdd339ba and traces each bundle across the processes.
Three runs kept every promise. The tables are of the third, and the stages of the second.

| Run | Steal, % | p50, ms | p99, ms | Every worker had a shard after, s |
| --- | --- | --- | --- | --- |
| 1, traced | 0.5 | 8.5 | 32.4 | 12.1 |
| 2, traced | 0.6 | 6.8 | 14.8 | 9.7 |
| 3 | 0.3 | 6.3 | 14.8 | 9.3 |

Five earlier runs, on a VM whose host took 26 to 42% of the cores, had a p99 of over 100 ms. They are left out.

## Beside the limit

The load is offered on a schedule, so the job's length says nothing. What can be shorter is each wait, the CPU and the start.

| | Measured | Limit | Times the limit | How the limit was counted |
| --- | --- | --- | --- | --- |
| An append, p50 | 6.3 ms | 2.5 ms | 2.5 | The disk syncs six files of 56 KiB in 0.56 ms, and an append waits for one and a half such rounds. Add six messages at 0.03 ms, 0.45 ms of a gateway's work on a bundle, and 1 ms in the lab's own passes |
| An append, p99 | 14.8 ms | 4 ms | 3.7 | The same, with two whole rounds at their p99 of 0.82 ms, and twice the lab's mean for one of its two passes |
| The nodes' CPU for an event | 26.4 µs | 12 µs | 2.2 | The kernel's UDP takes 5.1, as in a bare loop. The rest is a sum of estimates, such as [the event path's](event-path-roofline.md) |
| The start, up to 90% | 7.5 s | 6.0 s | 1.25 | Its 194 s of CPU, spread over all cores. That takes today's cost of a handshake and a grant as given |

## Phases

| The start, in s | Half | 90% | The last |
| --- | --- | --- | --- |
| Shards that have a holder | 6.9 | 7.5 | 7.7 |
| Workers that have connected and got a shard | 6.9 | 7.5 | 9.3 |
| Machines in which all workers have | 7.6 | 7.6 | 9.3 |

The lab's record has no time for a connection by itself. One or two machines of 20 make the long tail of 1.8 s. All shards had holders by then, so their last workers waited for shards to be handed over.

| Single requests, in ms | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| An append | 6.3 | 14.8 | 31.9 |
| One to the hot shard | 6.5 | 14.0 | 20.7 |
| The lab's own delay in sending, which both include | 0.5 | 2.9 | 6.4 |
| A follower's lag, from when the event was due | 8.8 | 17.5 | 26.0 |
| A read of history | 3.7 | 10.5 | 16.8 |

| An append's stages, in ms | Mean | p50 | p90 | p99 | Mean in the slowest 1% of bundles | It is their longest stage, % |
| --- | --- | --- | --- | --- | --- | --- |
| The lab sends it | 0.64 | | | 3.2 | | |
| Until the door's next read | 0.61 | | | | | |
| Reading | 0.52 | 0.31 | 0.86 | 1.6 | 1.02 | 3 |
| Packing | 0.21 | 0.13 | 0.37 | 1.0 | 0.51 | 3 |
| To the leader's reader | 0.29 | 0.15 | 0.65 | 1.9 | 1.07 | **16** |
| Waiting for the round | 0.57 | 0.58 | 0.94 | 1.3 | 0.73 | 1 |
| To the server that completes the majority | 0.33 | 0.29 | 0.65 | 1.4 | 0.52 | 2 |
| Behind its last write | **0.54** | 0.45 | 1.15 | 2.1 | 0.88 | 10 |
| Its log's write and sync | **0.84** | 0.75 | 1.30 | 2.1 | 1.10 | 5 |
| The rest of its record's | **0.30** | 0.18 | 0.75 | 1.5 | 0.64 | 2 |
| Its acknowledgement | 0.27 | 0.17 | 0.61 | 1.7 | 0.76 | 11 |
| Waking apply | 0.17 | 0.04 | 0.48 | 1.6 | 0.45 | 4 |
| Apply | 0.27 | 0.18 | 0.54 | 1.5 | 0.61 | 2 |
| Until the door's reader is through with earlier results | 0.23 | 0.00 | 0.70 | 2.5 | 1.46 | **27** |
| To that reader | 0.21 | 0.08 | 0.52 | 1.8 | 0.84 | **13** |
| Sending the answers | 0.57 | | | 2.3 | | |

The means are over events, and the percentiles over bundles. The lab then reads the answer at its next pass.

## What the processes did

Each cell is the mean number of threads in that state, from `/proc`. A thread that is in none of them sleeps until a message or a timer comes. The kernel's time is mostly sending and receiving:
in a profile of the gateways on a busy host, UDP alone was 5.8 µs of an event's 12.9.

| | Computing | In the kernel | Ready, but waiting for a core | On the disk |
| --- | --- | --- | --- | --- |
| **Under load.** 9.0 cores were idle | | | | 86% busy, with 566 MB/s in 14,300 requests a second |
| Three servers | 5.2 | 2.1 | 3.4 | 2.2 |
| Four gateways | 2.5 | 3.4 | 2.6 | 0 |
| The fleet | 4.3 | 3.7 | 3.2 | 0 |
| The readers | 0.6 | 0.2 | 0.6 | 0 |
| **The start, up to 90%.** 5.6 cores were idle | | | | 32% busy |
| Three servers | 2.9 | 1.6 | 7.5 | 0.5 |
| Four gateways | 4.7 | 1.8 | 9.5 | 1.7 |
| The fleet | 12.0 | 2.8 | 13.6 | 0.3 |

The last column counts every sleep that cannot be interrupted. A gateway uses no disk, and we did not find what its threads wait for in the start.

## Why the slowest 1% were slowest

These are the shares in runs 2 and 1.

| Suspect | Finding |
| --- | --- |
| A slower machine, or more work | No. The worst of 20 machines had 7 and 7% of the slow appends. The four gateways carried the same load, and had 19 to 33% of the slow bundles each |
| **Waiting for a thread to run** | The five stages that only hand a message or a job to another thread were the longest in 71 and 63% of the slow bundles. Together they take 0.44 ms at their medians, and 4.6 in those bundles |
| The shared disk | Its three stages were the longest in 17 and 12%. In a run with 2.9% steal that rose to 70% |
| A server's collector | It ran for 4% of the time, which had 12 and 20% of the slow appends. A gateway's had at most 1% |
| Sealing | It ran for 75 and 99% of the time, with 88 and 100% |
| Snapshots | They ran for 29 and 39% of the time, with 32 and 16% |
| The lab itself | Its delay in sending had a p99 of 3.2 and 5.9 ms |
| A few bad moments | Half of the slow appends fell in 4 and 1% of the time. But in run 3 even the best second had a p99 of 10.1 ms, and the median one 13.2 |

## What we tried

So the nodes mostly wait: for the disk at the median, and for a core in the tail. A test of the disk alone showed that **it charges for requests, and hardly for bytes.**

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

1. **Threads wait for a core while cores are idle.** On average 9.8 threads were ready and not running, beside 9.0 idle cores. This guest's kernel is started with `sched_vcpu_pack=15`, which by its name packs threads onto few cores.
   We did not try it without. An append passes through about twelve wake-ups, and the five that we timed each have a p99 of 1.6 to 2.5 ms. Even with no syncs at all, the p99 was 11.0 ms and the median 4.7, so no change to the disk's use can meet the targets of 10 and 4.5 here.
2. **Six files share one disk,** whose time grows with their number. Syncs cost 2.6 ms at the median, by the bound above. The log's takes 0.84 ms, where one file alone on the idle disk takes 0.17.
3. **The lab shares the machine.** It takes 8.8 cores, and about 1 ms of each wait.

What is left to the product is fewer wake-ups, by giving the commit path to one thread in each node, and less CPU. Neither is built.
