# Figures after storage sets

We timed e3bccfe against the release, 59b2783, and then ran the failure scenarios on it. Every run had TLS, on a fresh 32-vCPU AMD EPYC VM that ran nothing else. Its host had other guests.
These are all the runs that were made. None that started had a violation or lost a healthy lease.

## Old against new

The commits ran in turn on one VM, each with its own driftlab, for 8 s after 3 s of warm-up. A star marks the round in which the host took CPU away: 52 core-seconds in 119 s, and at most 4.3 in the others.
CPU is that of all nodes. Written bytes are what reached the device from all nodes, and bytes at rest are for one copy. Every run missed its scenario's bound on the p99, and none had an election or an unconfirmed event.

| Scenario | Commit | p50 ms | p99 ms | Longest, ms | CPU, µs an event | Bytes written | Bytes at rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `harborline-shared` | old | 6.8\*, 3.5, 3.4 | 19.1\*, 6.7, 6.3 | 40\*, 14, 18 | 24.3\*, 21.1, 20.9 | 889\*, 1,064, 1,062 | 101 |
| | new | 6.4, 5.9, 6.0 | 12.1, 12.2, 12.8 | 25, 28, 24 | 19.0, 23.3, 22.3 | 648, 692, 746 | 68 |
| `triple` | old | 78\*, 7.0, 6.0 | 3,498\*, 30, 14 | 3,606\*, 52, 25 | 12.0\*, 11.0, 10.9 | 676\*, 716, 721 | 100 |
| | new | 8.1, 8.5, 8.6 | 97, 83, 48 | 189, 136, 70 | 9.5, 9.4, 9.7 | 584, 582, 583 | 67 |
| `harborline` | old | 115\*, 68, 57 | 901\*, 627, 264 | 1,120\*, 922, 547 | 28.6\*, 29.7, 29.8 | 710\*, 713, 737 | 100 |
| | new, two runs | 77, 81 | 674, 692 | 1,032, 888 | 28.6, 28.9 | 583, 573 | 67 |
| `large-events` | old | 13\* | 1,212\* | 1,535\* | 37.8\* | 3,187\* | 480 |
| | new | 8.6 | 19 | 33 | 33.6 | 2,258 | 301 |

**On a quiet host an append waits longer than it did.** In `harborline-shared` the p50 is 1.7 times the old one and the p99 1.9 times, for about the same CPU. Its followers' lag has a p99 of 20 to 58 ms, where it had 10.
In `triple` the p99 is about three times the old one, for 13% less CPU. [rounds](../rounds.md) says why. The gains are a third fewer bytes at rest, a fifth to a third fewer written,
and history reads in `harborline` with a p99 of 0.9 to 1.2 s, not 2.2 to 2.6. The one pair of `large-events` proves little, because only the old commit met a busy host.

## Failures

One run each of e3bccfe, at full length, on two more VMs. Suspended time is that of healthy workers.

| Scenario | Cores stolen | Elections | Unconfirmed | Takeover p50, longest | Longest wait | Suspensions: count, longest, total | Lowest 3 s, events/s | Bounds missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `doors-short` | 0.3 | 0 | 29,581,651 | none | 94 s | 101,631, 84 s, 1,077,083 s | 0 | Rate 12,512/s, unconfirmed, longest wait |
| `surge` | 0.1 | 0 | 31,357,546 | none | 105 s | 39,783, 3.9 s, 20,897 s | 4,925 | Unconfirmed, no recovery |
| `zone-returns` | 0 | 0 | 0 | 9.9 s, 11.9 s | 12.1 s | none | 261,733 | Feed lag 59 s, healthy wait 2.4 s |
| `thousand-nodes` | 0 | | | | | | | Did not start |
| `paused-holders` | 3.7 | 0 | 0 | 10.1 s, 11.3 s | 11.4 s | none | 402,998 | Healthy p99 126 ms |
| `rolling-deploy` | 0.8 | 3 | 0 | 0.24 s, 0.51 s | 1.1 s | none | 488,081 | None |
| `leader-dies` | 1.2 | 2 | 0 | none | 2.2 s | none | 467,931 | Longest wait |
| `mayhem` | 0.2 | 23 | 0 | 4.5 s, 10.8 s | 10.5 s | 361, 1.6 s, 207 s | 0 | None |

**Three scenarios collapsed, and we do not know why.**

- `doors-short` confirmed 3,000 to 49,000 events/s before its fault, and did not recover after it. The fleet used 20 cores and the nodes 10. One node grew to 5.5 GiB.
- `surge` was uneven before the surge, and confirmed about 15,000 of 200,000 events/s for the 40 s after it. The cores were split in the same way.
- `thousand-nodes` stood at exactly 1,138,269 shards for at least its last 25 s, with 31 cores busy over the run, until driftlab gave up after 190 s. Its logs were not kept.

All three have 100 or more processes and a TLS connection for each worker. `zone-returns` has 60 processes, ran on the same VM, and kept its rate.
They were not run on 59b2783 or without TLS, so we cannot say whether this is a regression. 59b2783's design did start `thousand-nodes` [in an earlier run](figures-of-version-1.md#failures).
The next step is those two runs, with a profile of a fleet process. Runs on 16 cores, and the other scenarios, were not made for lack of time.

## Is the collapse a regression?

We ran the shared form of `doors-short` without its faults, for 10 s, on another 32-vCPU VM, in turn with version 1. Each is one run.

| | Version 1 | c0d279a |
| --- | --- | --- |
| TLS, on a busy host (busier for version 1) | 245,000 events/s, p99 13.7 s, 138,863 healthy leases lost | 517,000/s, p99 858 ms, none lost |
| No TLS | 493,000/s, p99 639 ms | 500,000/s, p99 514 ms |

So the collapse did not recur, and this load is no worse than it was. But it fills the machine, and a full run did collapse and never recovered. Some loop still feeds
on itself when the workers' own processes are starved. We have not found it. TLS handshakes of clients that change doors are the first suspect.
