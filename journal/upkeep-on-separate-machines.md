# Upkeep on separate machines

## The question

At which rate does upkeep keep up when each server has 8 cores and a disk of its own, with TLS, an archive and a group that reads every event, and what bounds it?
One machine cannot say, since its three servers share one disk, and the load alone takes most of its 32 cores.

## What was run

The runs are of `steady-apart`, with its rate and length changed. Three servers had a VM of 8 cores each. Three gateways, three hosts for workers, one for the group and the bucket had others.
The bucket was SeaweedFS. The workers share connections, so the waits are not those of the main job.

**These VMs are slower than real machines.** All traffic goes through a tunnel in each VM, which carried 340 MB/s one way, and at most 650 in both ways together. The hosts took up to a fifth of a server's cores.

| The bucket | What each of three servers moved at once, with four streams | What 93bd355b's design then archived |
| --- | --- | --- |
| An S3 front on another VM for each server, and three volume servers | 83 to 114 MB/s up, and 86 to 209 down | 26 MB/s, with the slowest of those fronts |
| The front on the server's own VM, where it takes up to 0.5 of a core, and one volume server | 110 to 115 up, and 170 to 181 down | 35 to 40 MB/s |
| The same with four volume servers | 137 to 175 up, and 241 to 360 down | 22 to 36 MB/s at 800,000 events/s, where merging is the limit |

The next section calls the first two the slower and the faster bucket, and all later sections have the third. The second was meant to have six volume servers.
But SeaweedFS put every volume on its master's VM as long as the others had the same port numbers, and we saw that only two runs later.

## Where the time went before the rebuild

An event is 96 bytes in a sealed window and 73 in a merged run. A group is 16 windows, or 3.6 million events and 262 MB. One is due every 7.2 s at 500,000 events/s, and every 3 s at 1.2 million.
These are single runs, of e94dab29 and 93bd355b, whose upkeep is the same. In the first two columns the group checked every event, but the read-back was not run to its end.

| | 500,000 events/s, the slower bucket | 500,000, the faster bucket | 1.2 million for 50 s, the faster bucket |
| --- | --- | --- | --- |
| Merged runs that are due, MB/s | 36 | 36 | 87 |
| Merged | 33 to 40 | 36 | 35 |
| Archived | 26 | 36 | 26 |
| The backlog | Rose by 10 MB/s | Level, at 1.2 to 2.0 GB | Rose by 80 MB/s |
| The leader's link, MB/s in and out | 216 and 139 | 214 and 158 | 350 and 299 |

With the slower bucket, 800,000 and 1 million events/s changed neither rate. At 320 unmerged windows the brake held the appends at 710,000 to 875,000 events/s.

**A group on its way into the archive,** in seconds from when its last window was first sealed, at 500,000 events/s with the slower bucket. Cells give the median of 13 groups, and the worst.

| Phase | The limit, and how we counted it | The first server | The second | The last | Why it took longer |
| --- | --- | --- | --- | --- | --- |
| Sealed everywhere | 0.1: a copy of 22 MB | 0 | | 0.9, 1.5 | |
| Merged | 2: 7 s of CPU on the 3.5 idle cores | 28.5, 40.7 | 36.5, 45.0 | 41.1, 56.5 | It waited for others. A node's round waits for its slowest task, and upkeep rests until three groups wait. The others then copy the run and compare it |
| Archived | 6: that, an upload at 114 MB/s and one read at 170. `archive_after` allows no less than 10 | 62.0, 80.6 | 62.5, 80.7 | 62.7, 81.9 | It waited for the leader, which takes 10 s for each object in turn: 2.5 to upload it, and 3.5 twice to read it back |

| Share of a server's 8 cores, % | The server | The tunnel and the S3 front | Other work of the kernel and the VM | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 500,000: the leader | 29 | 8 | 9 | 4 | 6 | 44 |
| 500,000: followers | 43, 42 | 5, 5 | 4, 6 | 3, 3 | 8, 14 | 36, 30 |
| 1.2 million: the leader | 40 | 15 | 9 | 3 | 2 | 31 |
| 1.2 million: followers | 58, 55 | 9, 8 | 7, 8 | 3, 3 | 0, 3 | 23, 22 |

A disk took 160 to 340 MB/s, and was busy for 27 to 47% of the time. So **the servers mostly waited, and for each other.** At 1.2 million events/s an append took 143 ms at the median and 4.9 s at p99, since most connections had chosen one gateway.

**The limit.** The profiles at 1.2 million events/s give these costs, added up over the three servers.

| Work | µs for an event | Bytes on the leader's link |
| --- | --- | --- |
| Appends: consensus, links, the log of bundles and apply | 3.1 | About 300 |
| The group's feed | 1.9 | The leader serves little of it |
| Sealing, and copying windows | 1.3 | 96 |
| Merging, with zstd | 4.4 | |
| Copying and comparing merged runs | 3.1 | 73 |
| The upload and the read-backs | 0.9 | 219 |
| In all | 14.7 | 690 |

About 20 of the 24 cores are the servers' own, so the CPU allows 1.35 million events/s. The leader's link allows 940,000, and would allow 1.4 million if the leader only read each object once.

## The steps of the rebuild

These are single runs on different VMs, whose rate rose to 1.2 million events/s in three or four minutes. The group checked what it read, and nothing was read back. A merged event now takes 66 bytes, so 79 MB/s are due at the end.

| Nodes | Archived, MB/s | What bounded it |
| --- | --- | --- |
| 564a6151: [a standing queue](scheduling-merges.md), and uploads that overlap | 36 to 48, into the bucket with one volume server | Three merges or copies on each follower were asleep at any time, for the disk's sake or for sealing's |
| e425002f, which adds little to it | 25 to 50, in two runs | One sort at a time. Up to 60 windows were unsealed, which put the merges to sleep |
| The same, but [the merger uploads](into-the-archive.md) | 45 to 60, in two runs on the same VMs | The same, with up to 36 windows |
| fd096692: that, with late merges at full speed and three sorts | 40 to 57 | The leader's link. Its round trips took 20 to 26 ms in the next run on those VMs, and up to an eighth of a connection's bytes were sent again. It also served the group's whole feed |
| 4ba3d35c, which [spares that link](the-leaders-link.md), but with only the leader uploading | 50 to 55 | The cores: each server had 1.1 to 1.6 idle. The appends carried 1.2 million, and the group fell 79 s behind |

The merger's uploads were taken out again, partly for [the stall below](#pushing-it-until-it-breaks).

## After the rebuild

Three sets of VMs each ran 93bd355b at 800,000 events/s, then with a server away, and then 78ee2d1d in the same order. Every run had a new seed, and the cells keep the sets' order.
Both versions had the workers and the group of the later commits. The hosts took more from some VMs in the later runs.

| At 800,000 events/s, where 53 to 58 MB/s are due | 93bd355b, for 150 s | 78ee2d1d, for ten minutes |
| --- | --- | --- |
| Archived, MB/s | 24, 36, 32 | 48, 49, 43 |
| The backlog's growth, as a share of what was sealed | 54, 38, 34% | 4, 6, 4% |
| The largest backlog, GB | 7.9, 6.7, 7.0, and rising | 5.0, 4.5, 4.9 |
| Its mean in the first and the last 100 s, GB | | 3.0 and 3.9, 2.0 and 3.3, 2.4 and 3.2 |
| **The rate at which upkeep keeps up,** events/s | **330,000 to 500,000,** by the bytes archived | **About 770,000,** by that growth. The target is 1.2 million |
| An append's wait at the median, ms | 22, 37, 31 | 44, 33, 39 |
| At p99, ms | 149, 1,159, 181 | 801, 273, **15,466** |
| The group's lag at p99, s | 4.0, 3.2, 4.4 | **330, 102, 111** |
| Changes of leader | 0, 1, 3 | 2, 4, 5 |
| The servers' CPU for an event, µs | 13.0, 11.8, 13.0, with half of the upkeep undone | 14.9, 13.5, 13.5 |
| Steal on the worst server, % | 14, 7, 15 | 6, 11, 30 |

Every event was read back from each server, 488 million in each later run. No promise was broken and no healthy lease lost. In the first of them the group was still five minutes behind at the end, so the lab reported its part as not checked.

**Upkeep keeps up at the group's cost.** The first set's group read 390,000 to 580,000 events/s throughout. The other two stayed within 20 s for five minutes, until the host took 3 to 5 cores from one server. They fell behind then, and never caught up.
In the third run, appends stopped once for 5 s, and we did not trace that. So no run shows 800,000 events/s with both a level backlog and a group that keeps up. At 500,000 both do.

| A follower is away for 45 s, at 500,000 events/s | 93bd355b | 78ee2d1d |
| --- | --- | --- |
| The backlog before, and at its peak, GB | 2.0 and 3.6, 2.0 and 2.8, 1.9 and 2.7 | Not run, 1.5 and 2.1, 1.4 and 1.7 |
| **Until it stayed within 1.25 times the first,** from the server's return | **Over 85 s, 17 s, 36 s** | Not run, **9 s, 0 s.** The target is a minute |
| Steal on the worst server, % | 8, 14, 11 | 15, 16 |

These come from a log of the runs' files. The lab's own report gave over 85, 16 and 14 s for 93bd355b, since one late peak is close to the bound. The VMs were given back before the two later runs had been read back,
so **their histories were not checked.** The three earlier ones kept every promise.

**A group on its way into the archive,** as before, but at 800,000 events/s. Cells give the median and the worst of 111 groups in the second set's run. The last server's medians were 51 and 56 s in the other two.

| Phase | The limit | The first server | The second | The last | Why it took longer |
| --- | --- | --- | --- | --- | --- |
| Sealed everywhere | 0.1 | 0 | | 1.6, 18.0 | A slower machine |
| Merged | 2 | 21.7, 36.3 | 25.6, 48.8 | 28.2, 55.7 | Merges give way to the appends until five groups are due, which takes 22 s |
| Archived | 10 | 33.8, 60.2 | 34.5, 60.8 | 35.6, 62.4 | The upload and the read-backs share the leader's link with the appends |

| Share of a server's 8 cores, % | The server | The tunnel and the S3 front | Other work of the kernel and the VM | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 800,000, seconds 100 to 280 of the three runs: the server that led most | 39 to 44 | 13 to 15 | 9 to 10 | 3 | 1 | 26 to 35 |
| The others | 47 to 57 | 9 to 11 | 6 to 9 | 2 to 4 | 1 to 5 | 17 to 30 |
| 1.2 million, in the last row of the steps: the leader | 53 | 15 | 10 | 2 | 3 | 16 |
| Followers | 64, 56 | 9, 8 | 10, 9 | 2, 2 | 1, 11 | 13, 13 |

### Large windows and the merge of 256

| Run | Result |
| --- | --- |
| The default windows, at 564a6151 and a million events/s for four minutes, with `archive_after` at 10 s | Merging a group of 1.06 GB took 50 s or more, and about 35 MB/s were merged. 14 windows were unsealed at the end. This was before most of the rebuild, and was not run again |
| Merges of 256 windows of 60 MB, with the nodes of the last step, at 500,000 events/s for 330 s | A group was due every 113 s. The first was merged about 65 s after it was whole, copied in 60 to 70 s more, and archived 58 s after that. The second was merged 145 s after the first, and by the same node. The group's lag stayed at 0.1 s |

Neither was read back. A set saves up 256 windows only once its history is as large as 4,096 of them, which is about 300 GB with the default windows, and one such merge needs over 40 GB of disk. These VMs had 24.
So the second run had that condition patched out of `plan/stock.go`. **Two groups do not show that such merges keep up, and their spacing suggests that they do not.**

## Pushing it until it breaks

Both runs are of fd096692, in which the merger uploaded. They were not repeated after that was taken out.

| Run | Result |
| --- | --- |
| 800,000 events/s, with a shard of 100,000 that moves every 20 s. A follower is away for 45 s, the leader is killed, and then 1.6 million are offered for 20 s | All 167 million events were confirmed and read back, and no lease was lost. The cluster confirmed 1.48 million a second at the peak. The longest wait was 12 s, and the group fell 98 s behind |
| 500,000 events/s with the bucket down for ten minutes, while the host took 62% of one server's cores | Appends and the group went on at the full rate, and each disk took 21 of its 24 GB. When the bucket returned, **five runs were archived, and then none for five minutes.** The disks filled, appends stopped for 46 s, and **4,394 healthy leases were lost.** The 370 million stored events were read back from the two faster servers, with no violation |

**The stall** began with two changes of leader. The logs fit this cause, which we did not reproduce. A follower's upload waited for earlier runs that its peers were to send. The follower then became leader, and so had to commit those runs, but was still in that wait.
It ended after 286 s, which is how long the follower's claim on a run of that size lasted. That code is gone.

**The leases** were probably recalled, since shards began to move for their load ten seconds before the appends stopped. Our first guess was that the recalls had run out after six lease times. `recalls-beside-full-disks` shows such losses on two cores, and after only one lease time:
a worker asks for no extension while a set refuses all appends, but the pool goes on moving shards. It lost 6 or 10 leases in each of four runs, one of them with the nodes of 93bd355b, and none without the recalls.
It has [since been fixed](bugs/recall-beside-full-disks-costs-a-lease.md).

## What stands in the way

- **The followers' cores.** At 1.2 million events/s, with only two thirds of the merges done, each server had about one core idle. Over the three servers, zstd took 2.8 cores, comparing 2.9, copying 1.7 and the rest of merging 0.7.
  The missing merges and a group that keeps up would need about five more, and 3.4 are idle. The tunnels and the S3 fronts take 2.6, which real machines would not.
- **The leader's link,** which carried 300 MB/s in and 290 out at that rate. Every run still crosses it as a copy, an upload and two reads.
- **A group that is behind gathers at one follower.** In the worst run, one follower served all eight shares with 0.7 of a core, and the other none. On average 2.8 pages waited for a turn, and 2.2 for the state machine's lock. Both were [fixed later](#after-the-fixes-for-a-group-that-is-behind).

## What the lab gets wrong

- `upkeep` counts a run only if it comes after all that the node had before. A node that is behind gets its windows out of order, so the rates are too low there, and `growth_percent` too high. We saw 41 MB/s sealed where 70 arrived. The backlog itself is exact.
- Each share of a read-back unpacks every block. With `GOMAXPROCS=4`, and so four shares, it read 1.2 million events/s from a server. With the usual eight it read 0.5 to 0.8 million.
- Without `--zone`, most of the few connections can choose one gateway, which then bounds the appends. The runs from fd096692 on named one zone for all hosts.

## After the fixes for a group that is behind

The question: with 6a591727 and 72856ee8, does the group keep up at 800,000 events/s? One machine cannot say, for the reasons at the top.

Three sets of VMs ran f84784fa for five minutes, with the third bucket and the seeds 7301 to 7303. The lag is the age of the group's oldest saved position, from the leader's metrics every 10 s.

| At 800,000 events/s | The three runs |
| --- | --- |
| The group's largest lag, s | 19.6, 6.7, 3.7 |
| The same in the last 100 s | 2.6, 2.7, 1.1 |
| The backlog's mean in each 100 s, GB | 3.1, 3.6 and 3.2; 3.0, 3.0 and 3.1; 2.8, 3.1 and 3.0 |
| Changes of leader | 5, 5, 4 |
| Idle cores on the busiest server | 1.6, 1.7, 1.8 |
| Steal on the worst server, % | 3.2, 3.4, 2.5 |

**The group keeps up, and in the first run it caught up from 20 s behind.** The backlog was level too. The scenario's bound of 2 s is still passed at times.
This does not show how much the fixes gave: the hosts were quieter, the runs half as long, and two of the three earlier runs had also stayed within 20 s for five minutes.

Every change of leader was a handover, with no fault. Those whose reasons we read were by a leader that took itself for much slower than its peers.

**The histories were not checked, and there are no figures for the appends' waits.** To save time we left out `read-back`, but `merge` then reads the servers itself, and gave no report once we had stopped them.
The servers counted 240 million events in the timed part of each run, which is what was offered.
