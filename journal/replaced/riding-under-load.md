# Should a heavy load ride in the log?

## Problem

On three servers at 500,000 events/s, the storage sets' path waits longer than version 1 did: two syncs in series, and up to 3 ms of rest between bundles.
The servers' own set has a second path, on which a bundle rides in the Raft log with its heads. Raising its threshold would send this whole load that way.

## Options

`harborline-shared` with TLS, 8 s each, on two 32-vCPU VMs that ran nothing else. A scratch build read the settings from the environment. Each figure is one run.

| Variant | p50, ms | p99, ms | CPU, µs an event | Bytes to the three disks |
| --- | --- | --- | --- | --- |
| Version 1 (59b2783) | 4.1, 3.5, 4.0 | 11.0, 7.1, 22.8 | 23.6, 21.3, 23.7 | 1,013, 1,066, 1,012 |
| **Ride up to 32 KiB, rest up to 3 ms** | 5.8 | 11.8 | 22.7 | 702 |
| The same with no rest (a noisy run) | 6.8 | 13.4 | 23.3 | 690 |
| No rest, and six bundles in a round trip instead of three | 4.7 | 11.3 | 24.8 | 825 |
| Ride up to 200 KiB, no rest | 3.9, 3.6 | 10.5, 9.9 | 21.2, 20.9 | 885, 866 |
| Ride up to 200 KiB, rest up to 1.5 ms | 3.8 | 10.4 | 25.2 | 882 |
| Ride up to 128 KiB, no rest, a sort on one core | 3.6 | 9.7 | 20.2 | 884 |
| Ride up to 128 KiB, no rest, `GOGC=400` | 3.9 | 14.2 | 27.6 | 877 |

## Choice

We kept the threshold of 32 KiB. The other side is commit 4265fca, with 128 KiB and no rest.

Riding gives version 1's median back, but the p99, which matters most, gains only about 14%. It writes a quarter to a third more. Riding bytes also stay in the voters'
state until they are sealed, and that is bounded at 128 MiB: about 2 s of this load, where stored bundles have about 50 s. A sorter that dies would then hold up
appends. We worked that out from the bounds, and did not run it. The leader would also send every event to each follower, which is what limited version 1 on separate machines.

## Wrong guesses, and what is still unknown

Even when everything rides, the median second has a p99 of 9 to 10 ms, where version 1's best runs have 6 to 8. So the second sync is not the whole cause.

- It is not the garbage collector. `GOGC=400` was no better in any of four runs, and up to doubled the memory.
- It is not the sort's extra cores. Without them the p99 was 9.7 ms, against 9.9.
- In `triple`, with the 128 KiB threshold, seconds have a p99 of 15 to 63 ms. Version 1 had 10 to 12 in four seconds, and then 45 and 121.

A second series ran on another 32-vCPU VM, with two of its cores busy: one run of 6 to 10 s each.

| Build | p50, ms | p99, ms |
| --- | --- | --- |
| Version 1 | 2.7 | 5.2 |
| 56a22c9, which has the work on overload but not yet storage sets | 2.4 | 3.9 |
| Riding up to 128 KiB | 2.8 | 12.2 |
| The same, with a goroutine for each connection instead of the poller | 3.0 | 11.4 |
| The same as two rows up, with no readers | 2.7 | 7.2 |
| Riding, with `sched_yield` also in the sort's unpacking and in the check | 4.0 | 12.7 |
| Stored, with those yields, and fresh bundle log segments filled with zeros first | 5.1 | 25.7 |

So the longer tail came with or after the storage sets. It is not the poller, and yielding does not cure it. Filling segments writes half as much again, and was worse.
Readers seem to account for about half of the excess: a cold read now unpacks whole bundles, and a follower's node unpacks every one. The next things to look at are
what those reads share with appends, and the writes of runs and snapshots beside the syncs, since all three servers have one disk here.
