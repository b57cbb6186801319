# Where an append waits, and one rule for rounds

## Problem

`harborline` had a median of 7 to 9 ms and a p99 of 15 to 23, though a sync takes 0.15 ms. The leader spaced its rounds by
[streaks, doubts and credits](spacing-rounds.md), with five constants beside the gap.

## Method

A scratch build traced each bundle across processes, and let variants take shuffled turns of 400 ms within a run. All runs had TLS and a VM of
32 cores to themselves, but its host had other tenants. A *usual* p99 is the median of the turns' own. Each comparison by turns is one run, with about ten turns for a variant.
[`rounds-by-turns.diff`](patches/rounds-by-turns.diff) has the tracer and the designs that lost. It applies to "guard, journal: find a unit's cgroup though another command has just ended, and time the last fixes".

## The stages

This is 0.6.0 at full size with no steal, and without the wait for the record, which was being removed. The median was 5.95 ms and the p99 13.2.

| Stage, in ms | Mean | In the slowest 1% of bundles |
| --- | --- | --- |
| The lab's machine sends the event | 0.60 | |
| Half the time between two reads of the door, which aims at 0.75 | 0.59 | |
| Reading, for a bundle's first append | 0.53 | 1.21 |
| Packing | 0.19 | 0.50 |
| To the leader | 0.29 | 1.20 |
| Waiting for the round | 0.68 | 1.35 |
| To the server that completes the majority, and behind its last write | 0.53 | 0.73 |
| Its write and sync | 0.71 | 1.19 |
| Its acknowledgement | 0.28 | 0.69 |
| Waking apply, and apply | 0.36 | 1.31 |
| To the door's reader of results | 0.55 | **2.49** |
| Sending the answers | 0.55 | |

The lab's machine then reads the answer at its next pass. The record adds 0.3 ms to the write even when both sync at once, since the VM has one disk.

**No timer holds the tail.** The nodes' threads ran on 12.7 cores, and waited in the kernel's queues for 6.5 more, while a quarter of the cores were idle.
Even at a tenth of the load they waited 0.7 times as long as they ran. We suspect that Linux passes over a virtual core that has halted, but did not show it.
Turns in which a gateway collected its garbage had a p99 of 15 to 45 ms, against 14 to 20. A server's collection added 1 to 3.

## Designs for the round

| Rule | At a tenth: p50 in ms, and the servers' cores | Verdict |
| --- | --- | --- |
| Streaks and doubts | 2.83, 2.86 | In one run at full size with 1.3% steal it stopped spacing, and began 3,826 rounds a second and not 880 |
| A plain least gap of 850 µs | 2.77, 2.95 | As good under load, but a caller who waits for each answer would get one in a gap |
| One round at a time | 2.87 against 2.91, in another run | The best usual p99 with 0.9% steal, 18.9 against 26.1. Distant followers would cost half a round trip more |
| **When the last has committed, or 850 µs after it began** | 2.69, 3.13 | Chosen. It needs no guess at who is calling |
| That, and the leader's answer makes the door read, in place of its timer | 3.17, 2.87 | At full size the median rose from 6.83 to 7.41, for the same p99 |

So **one clock for the whole path lost.** The door's read takes as long as a third of a round, and so its bundle just misses the next one. The door keeps its own period.

The chosen rule is simpler and cannot lapse, but **it is no quicker at full size, and costs 0.3 cores at a tenth.** Our one run that compared it there with the old rule had 2.9% steal, and shows nothing.

| The gap, µs | 500 | 850 | 1,400 | 3,000 |
| --- | --- | --- | --- | --- |
| `three-zones`, p50 and the servers' cores | 11.43, 7.7 | 11.55, 6.7 | 11.95, 6.7 | 12.15, 6.3 |
| A tenth, with the record | 3.21, 3.6 | 3.23, 3.3 | 3.43, 3.3 | |

Leaving a commit to the next round saves 0.26 cores at a tenth. A follower's read now fetches such a commit at once.

## Other changes, each by itself

These are turns at full size with 0.8% steal, against a p50 of 6.83 ms and a usual p99 of 15.4.

| Change | p50, usual p99 | Verdict |
| --- | --- | --- |
| The reader of results leaves all of a bundle's answers to another goroutine | 6.59, 14.4 | Kept for datagrams, in shares. Connections keep their order. Our only run of that form had 6.7% steal: the wait for the reader fell from 4.6 to 1.6 ms, and the whole wait did not |
| No Huffman codes | 6.67, 15.1 | It saves 0.1 to 0.2 cores, for a quarter more bytes on two disks. Left out |
| Followers of streams are served every 5 ms | 6.73, 15.1 | It saves up to 0.15 cores, but their lag already misses its bound |
| Waking a thread to poll the network | 6.67, 14.2 | It costs 5,000 more sleeps a second. Left out |
| The door reads every 500 µs; its sockets side by side; shares of 32 answers | 6.91, 6.69, 6.71 | Nothing |

Handing over apply before the messages gained nothing at a tenth. [Threads](threads.md) have their own entry.

## Result

The commit before these changes and the one after ran in turn, for 15 s each, with new seeds. Both have one sync for each commit and renewals by datagram. Every promise was kept.

| | Steal, % | p50 ms | p99 ms | Followers' lag, p99 | µs an event |
| --- | --- | --- | --- | --- | --- |
| Before | 1.45, 0.06, 0.09 | 10.1, 5.84, 5.81 | 45.6, 11.3, 11.3 | 420, 23, 18 | 28.6, 25.9, 26.4 |
| After | 0.11, 0.09, 0.09 | 6.54, 5.70, 6.10 | 13.6, 11.1, 11.7 | 42, 30, 28 | 26.1, 25.5, 26.2 |
| After, with the profile | 1.52, 0.05, 0.11 | 7.84, 5.58, 5.86 | 19.6, 10.7, 11.7 | 50, 36, 33 | 26.0, 25.0, 25.2 |

At a tenth the nodes took 4.7, 4.0 and 4.0 cores before, and 4.7, 4.1 and 4.4 after, with the profile. The medians were 3.45, 2.90 and 2.90 ms, and then 3.34, 2.97 and 3.07.

**All targets are missed, and on a quiet host the wait is no shorter.** The one pair with steal favours the new code. The followers' lag is longer, and we did not find why: with all threads it was 23 and 32 ms.

The profile saves 0.1 to 1.0 µs. It added about 35 s to a first build on 32 cores, and as `default.pgo` it made `go vet` compile 517 packages again.
So it is named `release.pgo`, and only the archives and the image use it. It was taken on four overloaded cores, at 80,000 events/s.

## What is left

Before renewals went by datagram, a gateway spent 4.5 µs of 12.6 in the kernel's UDP, 1.9 on connections, 1.2 on paths, 1.0 on compression and 1.0 in the scheduler.
The servers spent 3.8 of 13.2 on sorting, checking and copying, 2.2 on Raft and its messages, 1.5 on readers, 1.5 on the log and the record, and 1.1 in the scheduler.
The p99 follows the busy cores, so those are the items to cut. We would next look at the gateways' collections, and at a gap that grows with the followers' writes.
