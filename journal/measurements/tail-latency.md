# Finding each cause of the tail

[speed](speed.md) ended with a p99 of 7 to 9 ms at 500,000 events/s, a flat CPU profile, and a guess that thread wake-ups were to blame.
That guess was wrong. The machine is the same 32-vCPU VM with one virtual disk, now with nothing else on it. Figures are single runs of 10 to 30 s,
and two like runs can differ by a quarter. Current figures are in `docs/performance.md`.

## The method that worked

A CPU profile averages the tail away. So a scratch build logged the start and length of every bundle, log write, apply batch, seal, merge,
snapshot and segment preparation, in all three servers. A script joined the slow bundles into episodes and listed what overlapped each.
A trace of the block device (`perf record -e block:block_rq_issue,block:block_rq_complete`) then gave each request's own time.

`perf sched` cleared the scheduler in `harborline-shared`: a woken thread waited 35 µs at the median and 0.3 ms at p99.

## Causes, largest first

| Cause | How we knew | Change |
| --- | --- | --- |
| **Snapshots** took the state's lock for 100 µs at a time, and took it back at once. Each *entry* of a batch waited for a piece | The four largest episodes at 500,000/s, and eleven of twelve at 1.5 million/s, overlapped one. Apply batches took up to 25 ms | A piece waits until the batch is done, for 1 ms at most (25a69c4). The longest batch fell to 9 ms |
| **Fresh log segments** were zeroed 64 MiB at once, by three servers in step | Log writes took 2 ms for as long as that lasted | Zeros are written a little ahead of the log (233a2e9) |
| **The disk's cost is for each request**, about 37 µs, and each background sync was four: data, inode, bitmap, flush | The device was 78% busy at 490 MB/s. With 1 KB events, metadata and flushes were 32% | `sync_file_range` between the steps, one sync at the end (ef18c52) |
| **Freed blocks** are discarded at once on this mount: 32 MiB stop the device for 3 to 6 ms | A stall of 11 ms at the first compaction, which removed the small first segments | Those stay (25ee580). Other files are freed 2 MiB at a time (a761e17) |
| **Commit messages**: each commit went to each follower by itself, and was answered | Sending and receiving took the leader 0.55 cores | It rides with the next append while more is under way (98fbbc5) |

Smaller steps with a full sync each (a337683) had made things worse at 1.5 million/s: the median log write went from 0.54 to 0.87 ms.
That is what sent us to the block trace.

| p99, ms | Before | With the first two | With all, and those below |
| --- | --- | --- | --- |
| `harborline-shared` | 6.7 and 7.4 | 5.2 and 6.0 | 4.7 |
| `triple` | 25.4 | 17.5 | 9.0 |
| `large-events` | not run | 21.2 | 7.8 |
| Five minutes at 500,000/s: the worst second | 27.7 | not run | 14 |

Three servers on one disk do the same background work at the same log index, so a majority cannot hide it. We thought of staggering
the snapshots, and did not: a server keeps its log until the others have theirs.

Keeping small segments had a bug, found in review. A segment that was never prepared also ends short, so those stayed too, and 32 of them filled
the free list for good: in a test, 50 segments then took 51 new files. A longer segment now displaces a shorter one from a full list.

## Readers and the collector

With 10,000 followers the append p99 was 7.6 and 8.4 ms, against 3.4 with none, and the slow episodes overlapped nothing that we logged. `gctrace` showed
the lab's own readers' process collecting twice a second, for 13 ms on 25 cores: Go lends the collector every idle thread. That process now has four threads,
as it would on a machine of its own. **This is a change to the lab, not a gain of the product.**

| p99, ms | `readers` | `harborline-shared` | `triple` |
| --- | --- | --- | --- |
| As it was | 8.4 | 3.9 | 5.6 |
| Readers on four threads (kept) | 5.6 | 3.5 | |
| And servers on 12 threads | 3.8 and 4.2 | 3.5 | 7.3 |
| And servers on 16 | 4.5 | | 7.6 |
| And servers with `GOGC=250` | 7.2 | 6.9 | |

Fewer threads in a server help with many followers and hurt at high rates, so a server keeps them all. A larger heap only had more fresh memory to touch.

## 40,000 connections

Here the machine is full, and the profile is cache and address misses: 80,000 sockets do not fit any cache. Of 27 busy cores at a p99 of 72 ms, the
kernel's socket calls had 9.5, sealing and merging 3.3, and the rest was spread thin.

| Change | p99 of `harborline`, ms |
| --- | --- |
| None | 179 |
| `recvfrom` and `sendto` for `read` and `write`, which skips a cold inode (4658a13), with the changes above but that to freeing | 72 |
| Huge pages for the nodes' heaps (7da1487); clients share a timer, which they used to move twice for each append (39f8199) | 60 |
| Bundles 750 µs apart, not 500; sealing fetches 128 payloads together, which saves a tenth of it | 48 and 53 |

The fleet of `thousand-nodes` went from 13.6 to 10.7 cores, probably through the shared timer.

Go has no switch for huge pages. We advised 2 GiB of untouched heap at the start and freed it, and the advice stayed. That made memory creep, and [was removed](../soak.md#it-failed-and-why).

What did not help, against 48 to 53 ms:

| Tried | p99, ms |
| --- | --- |
| A few goroutines that write for all connections | 46 and 46 |
| With that: 4 or 8 threads in a gateway, not 6 | 51 and 45 |
| With that: bundles 2 ms apart; Reno for BBR | 44; 44 |
| Merges at idle priority; sealing too; both at nice 10 | 51; 45; 42 |
| 300 µs turns for the nodes' threads | 70 |
| 8 threads in a server, not 32 | 52 |
| The sender writes a lone append itself (against 60) | 125. It stays for the blocking `Append`, whose caller waits anyway, though an idle append measured no faster |

Low priority looks a little better, but a starved thread would hold up the collector's pauses, and so the whole server.

Nothing moves it much because the load finds its own level. Any CPU that is saved goes on smaller batches, until the machine is 82 to 85% busy again.
There this kernel leaves the rest idle while threads queue: `vmstat` showed 70 to 80 runnable and 15% idle, and a woken thread waited 4 to 7 ms at p99, at each of a
dozen steps. At half the rate the machine was still 74% busy, with a p99 of 16 ms.

## A second machine

On another 32-vCPU VM, with Linux 6.18 and not 7.3, the same code had a p99 of 9 to 10 ms in `harborline-shared`. Everything was slower there: a seal by 40%, and a log write
by twice. But apply batches also took 5 to 15 ms with nothing to explain it, which looked like threads waiting behind one that compresses.

| p99, ms, 10 to 12 s runs | Second machine, `harborline-shared` | First: the same | `large-events` | `triple` | `harborline` |
| --- | --- | --- | --- | --- | --- |
| As it was | 9.6, 8.9, 9.7; 24.6 on a busy host | 4.1 | 7.4 | 5.9 | 41 |
| No huge pages | 9.2, 9.1 | | | | |
| Reno; bundles 400 µs apart; 300 µs turns | 10.7; 10.5; 10.3 | | | | |
| Sealing and merging at idle priority | 8.5 | | | | |
| **`sched_yield` after each block** | 9.0, 7.5 | 3.6 | 6.3 | 5.8 | 39 |

Each difference is small, but the yield was never worse, and it cannot starve the collector as a low priority can. It stops when sealing or merging is behind.

## Left undone

- **Merging once.** A merge takes 0.7 of the leader's 3.5 cores, and it could copy a follower's result. That would not meet the bound of 3 whenever the readers
  sit at its door (0.5 to 0.8 more), and one server's bad memory would then spoil two copies.
- **MinLZ for level 1** saves about 0.3 cores a server, and takes an event from 78 to 98 bytes. We kept the bytes.
- **An idle append** passes eight sleeping threads and three syncs on one disk. Only spinning could bring that near twice the floor.

[sparing-the-leader](../sparing-the-leader.md) takes up the first and the last of these, and finds us wrong on both.
