# Harborline in five years, on separate machines

This answers the second and third of [three questions](fleet-on-separate-machines.md#three-questions-for-release-070). [`five-years.toml`](../scenarios/five-years.toml) has 100,000 of the lab's workers, each with a connection and TLS, a million events a second, and a consumer group of 8.
Each of three zones had a server, two storage nodes and eight hosts of workers on VMs of 8 cores, and ten gateways on VMs of 4. The group had a VM of its own. There was no retention and no archive.

We added no delay between the zones, since an idle round trip between any two VMs already took 2 to 3 ms. Their hosts took 7 to 12% of the cores, and up to two thirds from single VMs. Release 0.6.0 ran on the same VMs, between the other runs, with the mended lab.
**Every event of every run was read back, and none was lost or misnumbered.**

## With no fault

Cells list every run of 25 s, in order. The first two of 0.7.0 are of c437eeb9, and the others of ba9a841e.

| | 0.7.0 | 0.6.0 | Target |
| --- | --- | --- | --- |
| Every worker has a shard after, s | 29.5, 26.2, 22.3, 18.3 | 69, 69, 101 | 20, missed in three of four |
| p50, ms | 30, 37, 49, 38 | 36, 59, 62 | |
| p99, ms | 123, 303, 118, 259 | 571, 209, 1,221 | A fifth of 0.6.0's. **Missed:** the medians are a third, and the ranges overlap |
| Longest wait, s | 2.8, 8.9, 0.9, 7.1 | 6.4, 1.6, 17.4 | |
| The group's lag at p99, s | 13.9, 0.8, 0.6, 11.9 | 0.9, 10.0, 7.2 | |

No run lost a lease. The last run of 0.6.0 had not finished its start when its load began, which overstates its waits. The other five runs of 0.7.0 below and one without sets started in 17.6 to 23.7 s, so four of ten met the 20 s.

**We first kept the events on the servers.** That confirmed the million too, but the leader sent 244 MB/s, which is all that its link carried, and the p50 and p99 were 100 and 883 ms. With two sets it sends 60.

**We wrongly took the group's lag for a regression,** after two slow runs and a quick one of 0.6.0. Later runs of both were slow and quick. In the table's slow runs, but for the one whose start was unfinished, the hosts took over 2 cores from the group's VM or from a server or storage node in its zone. One process reads all 8 shares there, with little to spare.

## A zone is cut off for 25 s

| | c437eeb9 | b7033e0b | 0.6.0 |
| --- | --- | --- | --- |
| The zone had the leader | No | Yes | No |
| Events and healthy leases lost | None | None | None |
| Healthy waits: p99 and longest, s | 1.5, 14.1 | 0.9, 8.2 | 2.3, 8.7 |
| Suspensions of healthy workers | 26, of up to 0.25 s | None | None |
| The worst second's p99 just after the cut, s | 1.5 | 0.9 | 0.6 |
| The worst second's p99 just after the return, s | 2.2 | 1.6 | 3.7 |
| The last of 666,660 shards is taken over after, s | 15.7 | 16.3 | 16.7 |

**The first run was reported as breaking promise 7,** because the final comparison of the copies ran out of time. The returning server was still catching up, and said so. Its host took 4 of its 8 cores, and it applied about 22,000 entries a second, which is as many as the leader made.
It stayed 460,000 entries behind until the load ended, and was level 52 s after its return. So its copy and those of its zone's storage nodes were not compared in that run. The second run compared all, and gave the nodes 20 s more.

## More load

The rate was 1, 1.5 and 2 million for 10 s each, then 3 million for 15 s, and then 1 million again.

| | c437eeb9 | b7033e0b | ba9a841e, changed as below | 0.6.0 |
| --- | --- | --- | --- | --- |
| The worst second's p99 at 1.5 and 2 million, s | 0.9, 3.0 | 1.4, 1.4 | 0.9, 0.6 | 0.6, 0.7 |
| At 3 million | **9.4** | **11.6** | **12.3** | 1.2 |
| Confirmed at 3 million, in millions a second | 2.82 | 2.73 | 2.68 | 2.98 |
| Loss of a bare echo from the five worst hosts of workers, % | 17 to 30 | 18 to 28 | 18 to 23 | 1 to 2 |
| Suspensions | 631 | 418 | 331 | 0 |
| Healthy leases lost | **140** | 0 | **40** | 0 |
| Changes of leader | 0 | 0 | 0 | 4 |

**The workers' own links break first, and here 0.7.0 is worse than 0.6.0.** A host's 4,166 workers share one tunnel, which passes about 170,000 packets a second, and fewer when the VM is short of CPU. The nodes had room: a gateway had a core idle, and answered in 65 to 79 ms on average.
A client in a crowd with slow answers sends five packets with a renewal in a lease time, as a test now shows. At a loss of 30% all five fail for one session in 400, which fits the 7 sessions that ended. We did not record which hosts had them.

- **Wrong: the crowd stays on datagrams, since its losses are put down to a full door.** The third column counts every loss against the path, and gained nothing.
- **Likely: nothing slows these clients any more.** In 0.6.0 each paced itself by its own delays and losses. Now [the door sets the pace](the-door-sets-the-pace.md), from the lower quartile of its clients' trips, so a queue before a fifth of them goes unseen. We have this from the code, and did not try a cure.

[It has since been fixed](own-link.md), but not run again at this size. The next limit is the group, which read about 1.4 million a second, and fell 23 to 27 s behind at p99 in both releases.

## The gaps to the target

| Target | Result | Cause |
| --- | --- | --- |
| A million events a second | Met, with two storage sets | |
| A p99 of 20 ms | 118 to 303 ms | Round trips. An append makes four, and under load a bare echo took 3 to 10 ms for each at the median, and 20 to 100 at p99. The door's mean wait was 27 to 44 ms: 2 in its queue, 5 to 9 to store and 17 to 36 to commit, where a sync took 1. The two runs with the longest tails each had a host of workers that lost 4.6 cores and 6 to 7% of its packets |
| A start within 20 s | 17.6 to 29.5 s | Joining takes 11 to 16 s, at about 10,000 workers a second, while the servers' tunnels take 0.7 to 0.9 of their one core. All shards are held by 14 to 16 s. But the first deal begins after 6 s, so it favours the early workers, and the late ones wait for recalls |
| A lost zone keeps no healthy worker waiting over 1 s | Up to 8 and 14 s | The cut itself costs 0.9 to 1.5 s at p99, and the return 2. We did not trace the longest waits. Calm runs had such waits too, and in the first run a host of workers lost over 4 cores throughout |
| No lease lost at three times the load, for ten minutes | Missed in one of two runs of 15 s | The workers' full links, as above |
| A lost region, a year of history, Java | Not run | |
