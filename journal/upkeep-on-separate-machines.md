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
