# Tuning the event path on one machine

**Problem.** As first built, storage sets lost to the released design (59b2783): the same CPU, three times the p99, and half the rate of large events.
[The roofline](event-path-roofline.md) is 3.5 µs an event, plus about 2 ms of CPU for each round.

All timings are single runs of 6 to 25 s with TLS, on fresh 32-vCPU AMD EPYC VMs that ran nothing else. Their hosts had other tenants, and runs
that lost more than two cores to them are left out unless marked. These VMs are slower than the one in [tail-latency](measurements/tail-latency.md): the released code has a p99 of 8 to 14 ms here, and had 4 there.
Every run's history was checked, and none had a violation. Profiles come from another VM, with a load average of 15 to 50.

## Result

One pair on one VM with a quiet host, at d1049d0, unless a row says otherwise. **Most targets are missed, and at 500,000 events/s and above an append waits longer than it did.**

| Measure | Released | Now | Target |
| --- | --- | --- | --- |
| `harborline-shared`: nodes' CPU, µs an event | 24.8 | 18.7 | 8.3: missed |
| With five servers; with 16 gateways (another VM) | not run | 30.4; 32.2 | 28.1: missed |
| Bytes that reach the three disks; at rest for a copy | 952; 90 | 632; 68 | 476: missed; 70 |
| Its wait, p50 and p99, ms | 3.6, 7.9 | 6.3, 11.1 | no worse: **missed** |
| Its followers' lag, p50 and p99 | 5.9, 12.7 | 8.4, 15.0 | 1.5 times |
| Its worst second over its median one, in 25 s | 1.9 | 1.3 | 3, over ten minutes: not run |
| The same at 100,000/s: CPU; p50 and p99 (two VMs) | 69; 3.2, 5.4 | 70; 2.6, 4.6 | no worse |
| An idle append, p50 and p99 (another VM) | 1.8, 3.2 | 1.6, 2.8 | 1.25 times |
| `triple`: CPU; p50 and p99 | 11.1; 6.0, 24 | 9.8; 8.9, 49 | p99 of 8: **missed** |
| `large-events`: p99 (two VMs) | 2,646 | 19 | 3 times better |
| The leader killed at 500,000/s, and again 2 s after its return from 30 s away: longest wait | not run | 244 | 300; votes within 2 s |

The highest rate with a p99 under 10 ms was not searched for. On this VM it is above 500,000/s for the released code and below that now.
On two other VMs the released code fell seconds behind in `triple`, as ours did before the changes below. An idle cluster at 200 appends a second uses a fifth more CPU than it did, mostly in writes to the log.

**Why the wait is longer.** A stored bundle's round trip is 3.45 ms, of which storing is 1.7, and the rest between rounds adds 0.75 ms to the median. A bundle that rides takes 1.3 at a fifth of the load.
Letting all of set 0's bundles ride might give back the released wait. Both runs of that lost 8 cores or more to the host, so we do not know.
In `triple` the two bad seconds were probably those of the snapshots, with bundles waiting for the leader's apply.

**`harborline`, with 40,000 connections,** fills this VM in both designs. In runs of 8 s at 325c9dd the p99 was 1.5 s, against 5.1 for the released code with a core stolen.
It was 2.8 s without helpers for sorting, and 0.9 with every bundle riding. A bundle's round trip had a p99 of 42 to 59 ms in all three, so the wait is outside it:
in the client, or in the door's reading or its writing of answers.

## What was in the way

A scratch build logged the length of each sync, apply batch, sort, check and bundle's round trip.

| Cause | How we knew | Change | Gain |
| --- | --- | --- | --- |
| **Sealing capped the rate.** Two tasks at once on two nodes sealed 1.3 windows a second | `large-events` carried 246,000/s of 500,000 | Tasks by the cores | None alone: 261,000/s |
| Then the bound of 8 unsealed windows did | A sort took 3.7 s and a check 1.2, and 8 in 5.5 s is 1.45 a second | Three helpers unpack and compress; the bound is 24 | A sort takes 0.8 s. 500,000/s, with a p99 of 19 ms |
| **Rounds ran as often as they could** | 1,737 bundles a second, of 290 events | Under a heavy, steady load a door rests up to 3 ms | 722 a second; 22.0 to 18.0 µs; p50 5.5 to 6.3 ms; p99 11.7 and 11.6 |
| **The leader checked secrets under the state's lock,** while apply was behind | In `triple`, ordering took 37 of a bundle's 41 ms | Past 128 KiB unapplied, secrets stay in the log (later only while apply is also busy) | p99 from 7.9 s to 34 ms. But the first of these runs also had syncs of 0.5 s |
| The window's index grew by copying, under a lock that apply needs | Reading the code, with a p99 of 83 ms | Its own lock, 64 parts, sized like the last window | Not timed alone |
| A read waited for the set's latest verdict | The profile | It waits for its stream's | Not timed alone |
| Each follower walked all of a bundle's heads | 2.5 of 107 s in the profile | A list of streams alone | Gone from the profile |
| One goroutine packed a door's bundles | 300 MB/s, and `large-events` needs 290 | Four, and bundles leave in order | Not timed alone |
| The checker unpacked the window again | 0.6 µs an event | The door sums up a bundle's events | A check costs 405 ns an event, not 812 |
| Each renewal followed thirty pointers in a heap | A fifth of the leader's apply | The keys lie in the heap | Not timed alone |

## The rest between rounds

A plain minimum spacing would slow down callers who wait for each answer. So the rest needs 32 answers in a row at which other appends were waiting,
which such callers never reach, and it grows with the square of the load: 0.75 ms at 100,000 appends a second for a door, and 3 ms from 200,000.
4.5 ms gained nothing: 19.7 µs and a p99 of 13.8 ms, on another VM. Our first version would have stopped a door whose clock stands still. It now notices that.

## The riding threshold

A bundle that rides takes one sync in series and 8 messages, not two and 14. It costs bytes: secrets, the log's sectors, more snapshots and smaller runs.

| 16 gateways, 500,000/s | µs an event | p50, p99 ms | Bytes to the three disks |
| --- | --- | --- | --- |
| 8 KiB | 36.3 | 6.3, 12.6 | 745 |
| **32 KiB**, with two other changes that left the number of bundles as it was | 32.2 | 5.0, 11.6 | 873 |

With 32 KiB, two doors ride up to about 250,000 events/s, so moderate loads take the released path. Many gateways ride at twice that.

## The distance to the roofline

`harborline-shared`, in µs an event. The split is an estimate from three profiles, scaled to the 18 of one run.

| Part | Now | Roofline | Why |
| --- | --- | --- | --- |
| Pack, sort, check | 3.3 | 3.1 | |
| Store, index and apply, three times | 2.2 | 0.4 | Cache and address misses, and the copy into the file |
| Rounds: 720 bundles and 4,600 syncs a second | 4 | 2.9 | A message costs 40 µs here, with its wake-up |
| 200 followers and 1,000 cold reads a second | 5.5 | not counted | 16,000 answers a second at 130 µs, and two servers unpack every bundle |
| Clients' sockets and 12,000 renewals a second | 3 | not counted | |

The target of 7 µs left out the last two rows, which both designs pay. Without readers, and with large rounds, `triple` takes 9.8 µs.

## What failed, or was left

- Eight threads in a server, not 32, changed no CPU: 21.1 against 21.0 µs.
- A leader that holds heads back for 1 ms, so that many doors share a round, showed no gain of its own, and was left out.
- Fewer answers to hot followers would save about 1.5 µs, at the price of their lag. One server for all followers would save 0.5, and would not scale.
- **Cold reads.** With 100 million events in unmerged runs, a stream's last 10 took 0.67 ms in the storage node alone, on the busy VM: one block of zstd for each event.
  The released design took 0.49 ms through a client, on a faster VM, with 300 million merged. Unpacking a read's blocks side by side would help. The node opened in 42 ms.
