# Tuning the event path on one machine

**Problem.** As first built, storage sets lost to the released design (59b2783): the same CPU, three times the p99, and half the rate of large events.
[The roofline](event-path-roofline.md) is 3.5 µs an event, plus about 2 ms of CPU for each round.

All timings are single runs of 6 to 25 s with TLS, on fresh 32-vCPU AMD EPYC VMs that ran nothing else. Their hosts had other tenants, and runs
that lost more than two cores to them are left out unless marked. These VMs are slower than the one in [tail-latency](tail-latency.md): the released code has a p99 of 14 ms here, and had 4 there.
Every run's history was checked, and none had a violation. Profiles come from another VM, with a load average of 15 to 50.

## Result

RESULT

## What was in the way

A scratch build logged the length of each sync, apply batch, sort, check and bundle's round trip.

| Cause | How we knew | Change | Gain |
| --- | --- | --- | --- |
| **Sealing capped the rate.** Two tasks at once on two nodes sealed 1.3 windows a second | `large-events` carried 246,000/s of 500,000 | Tasks by the cores | None alone: 261,000/s |
| Then the bound of 8 unsealed windows did | A sort took 3.7 s and a check 1.2, and 8 in 5.5 s is 1.45 a second | Three helpers unpack and compress; the bound is 24 | A sort takes 0.8 s. 500,000/s, with a p99 of 19 ms |
| **Rounds ran as often as they could** | 1,737 bundles a second, of 290 events | Under a heavy, steady load a door rests up to 3 ms | 722 a second; 22.0 to 18.0 µs; p50 5.5 to 6.3 ms; p99 11.7 and 11.6 |
| **The leader checked secrets under the state's lock,** while apply was behind | In `triple`, ordering took 37 of a bundle's 41 ms | Past 128 KiB unapplied, secrets stay in the log | p99 from 7.9 s to 34 ms. But the first of these runs also had syncs of 0.5 s |
| The window's index grew by copying, under a lock that apply needs | Reading the code, with a p99 of 83 ms | Its own lock, 64 parts, sized like the last window | Not timed alone. With the next three: 83 to 26 ms or less |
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

`harborline-shared`, in µs an event. The split is an estimate from three profiles, scaled to the 18 that were measured.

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
