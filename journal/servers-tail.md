# What the servers' slowest appends wait for

## Problem

In `harborline` the servers spent 14 µs on an event, against [a floor of about 6](spacing-rounds.md). `harborline-shared` had 0.61 of the release's CPU and no better p99.

## Method

A throwaway tracer noted 13 times for each bundle, across processes. `perf` samples with the same clock said what else ran. Variants took turns within one run, and so shared its noise.
Their turns must be shuffled: five turns of 370 ms fell into step with the sorts.

| Mean µs, on 32 cores with 0.6% steal | `harborline` | `harborline-shared` |
| --- | --- | --- |
| Filling the bundle, for its first append, and packing | 899 | 637 |
| To the leader | 383 | 257 |
| Waiting for the round | 703 | 574 |
| To the follower that completes the majority | 396 | 291 |
| Behind its last write | 292 | 143 |
| Write and sync | 764 | 614 |
| Acknowledgement | 361 | 243 |
| Waking apply, and apply | 577 | 372 |
| To the door, and its answers | 1,378 | 581 |
| The whole, at p50 and p99, ms | 5.4, 12.3 | 3.5, 8.6 |

No stage stands out, and each is two to three times as long as its work would be with warm caches and no wake-up. Without any sync, `harborline` had 4.3 and 13.2 ms. The virtual disk has one queue for all three servers, and is busy for two thirds of the time.
A sync is three requests there: the data, the inode, since this ext4 has no journal, and a flush.

## What we found

Three of these are loops, in which a delay made work.

**A busy machine ended the spacing of rounds.** Any pause of 1.7 ms ended it, and each early end doubled the run of close rounds that it took to begin again. At the knee the leader thus ran a round for each bundle.
The sign was that the *slowest* appends had waited *least* for their round. Now each spaced round earns a credit, a pause costs three, and spacing goes on while any are left.

| By turns, with 8 to 10% steal | Mean wait for the round, µs | Servers, µs an event | p90, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `harborline`, before and after | 166, 632 | 14.7, 14.2 | 31, 24 | 54, 40 |
| `harborline-shared` | 309, 528 | 17.9, 17.4 | 19, 15 | 47, 23 |

**Slow syncs led to new pages.** With writes of over 96 KiB, the next segment is left as a hole. Slow syncs make writes that large, and each write then took its pages of the cache itself. On a VM whose memory had never been touched,
that was 2.3 ms a write. The hole is now read ahead of the log. The first runs of two such VMs, before and after, had 2,292 and 190 µs a write, but also 11 and 2% steal.

**Readers that fell behind made garbage.** A link's queue grew by `append`, and was dropped after each write of over 4 MiB. A backlog of 14 MB cost 63 MB each time, and the collections delayed the readers further.
The queue now borrows its large buffers. `BenchmarkBacklog` allocates 7 MB, in 0.4 of the time. We did not time a scenario for this alone.

**Appends waited behind renewals.** A fleet that starts together renews in waves, of up to 350 in an entry. Each took 5 µs, in cache misses: its session, and a dozen others whose places in a heap changed.
Those places now lie together, and the sessions are fetched 32 at a time. By turns, with 40,000 sessions, the fetching alone cut applies of over 1 ms from 4.0 to 1.6% of the time, and the p99 from 6.3 to 4.8 ms.
Moving the places alone showed no gain. Renewals also skip the reflection that looks for unknown fields, which had 0.28 µs an event in a profile.

## Result

`harborline-shared` for 14 s, in turn, with the same lab and clients. **The aims of half the CPU and a p99 that is 1.5 times lower are both still missed.** These changes help a busy machine, and hardly a quiet one.

| | Steal, % | Servers, µs an event | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 038032ff | 4.7, 1.9, 0.1 | 26.0, 27.9, 24.6 | 4.7, 3.6, 3.4 | 15.0, 8.3, 7.8 |
| Now | 0.2, 0.1, 0 | 18.2, 17.8, 17.0 | 4.2, 4.0, 3.9 | 8.4, 7.9, 7.5 |

## What did not help

Each was tried by turns, most of them before the turns were shuffled. Differences of under 1 ms at p99 were within the noise.

| Change | Result |
| --- | --- |
| Rounds 1.6 ms apart at full load | 9 to 10% less CPU in `harborline-shared`, for 0.6 ms more at p50, and 0.2 to 1.7 at p99. The wait counts for more there |
| Rounds 0.5 ms apart | 0.3 ms less at p50, nothing at p99, and 6% more CPU |
| Six threads in a server | 3% less CPU, and 0.8 and 1.7 ms less at p99, in turns that were in step with the sorts. It would still [slow `triple`](measurements/tail-latency.md), so it stays a matter of `GOMAXPROCS` |
| Turns of 100 µs from the kernel | Better in one run, and worse in three |
| Background writes of 64 KiB | The same syncs. Its turns had 3 to 10% less CPU, probably because the work moved to the others |
| Waking a spare thread to poll the network, before a door reads or answers | 60 µs less in one stage, and nothing in all |
| Starting the leader's write before its sends | Nothing |
| At most 64 renewals in an entry | Almost no apply over 1 ms, and the same p99 |

## A second trace

We noted when each job ran, and the wait of one append in 23, from its sending. Each cell has the share of all appends that began during a job or up to 4 ms before it, and that share of the slowest 1%.
These are single runs of 25 s on 32 cores, with under 0.5% steal. In `harborline`'s, the variants below took turns.

| | `harborline` | `harborline-shared` |
| --- | --- | --- |
| The leader applies for over 1.5 ms, probably for a wave of renewals | 11%, 21% | 11%, 49% |
| The leader collects garbage | 1%, 1% | 1%, 24% |
| A follower does | 1%, 4% | 1%, 24% |
| A follower's write takes over 2.5 ms | 8%, 12% | 2%, 23% |
| A sort | 71%, 84% | 52%, 51% |
| The check of a run | 35%, 39% | 35%, 63% |
| A snapshot | 20%, 22% | 21%, 13% |

**No one job holds the tail.** Without the appends of any one row, the p99 would fall from 11.4 to 10.5 ms at best, and from 6.9 to 6.3.

Variants then took shuffled turns of 200 ms. "Small" is `harborline-shared` at 200,000 events/s on ten cores, with data in memory, for 40 s. Each row is one run.

| Change | Run | p90 and p99 without, ms | With | Verdict |
| --- | --- | --- | --- | --- |
| A round's appends go before its renewals, unless they are a backlog | Small | 2.68, 4.81 | 2.57, 4.64 | Kept |
| Apply writes the answers of its last eight entries itself, and not of two | Small | 2.68, 4.72 | 2.55, 4.71 | Kept. The servers took 3% less CPU |
| Bundles without Huffman codes | `harborline` | 8.12, 11.5 | 7.76, 10.9 | Left out. It saved 0.27 cores, but nothing in `harborline-shared`, and costs about a quarter more bytes. It would need a rule for zones and slow links |
| Four threads in a server, and not eight | `harborline` | 8.12, 11.5 | 7.76, 10.7 | The servers took 6.2 cores and not 6.95, though some background work may have moved to other turns. Six gained nothing. It stays a matter of `GOMAXPROCS` |
| Followers apply only every 2 ms | `harborline` | 8.12, 11.5 | 8.08, 11.7 | No less CPU either |

We did not time the two that were kept at full size, nor the second at millions of appends a second.
Leaving every new segment of the log as a hole, without zeros, was worse: in a run of its own, a write's median rose from 0.54 to 0.69 ms.

## What is left

Of 13.7 µs in `harborline`: sorting, copying and checking 3.6, Raft and its messages 2.0, apply, renewals and the index 2.4, readers 2.3, Go's scheduler 1.7, the log 1.0, and the rest 0.7.
Only a fifth of the wake-ups that a server makes for itself come from our own hand-overs. The others are the runtime's, when it polls the network.

A collection overlaps a quarter to a third of the slowest 1%. It takes about 10 ms, borrows every idle thread, and comes every 2 to 5 s in each server. Half of the garbage is log entries, which Raft's library copies once more in the leader.
Using their memory again would need a count of their users, in the senders, the log and apply.
