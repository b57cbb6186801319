# 40,000 processes on separate machines

`bench/fleet` with TLS: 40,000 processes of one thread on 32 VMs of 8 cores, five servers on VMs of 8 and 16 gateways on VMs of 4. There were 2 million shards and 486,000 events a second.
Every figure is one run. Traffic goes through tunnels, and **a tunnel is one thread that handles every packet**. It took 0.7 of a core on each gateway's and worker's VM, and near 1 it drops packets.
That sets most of these figures. No event got a wrong number, and no run lost a lease.

## Most gateways lost, and then all

Twelve gateways are killed at 10 s and the other four at 45 s. All start again at 50 s, and the load ends at 65 s.

| Client | Dials for each worker | p50 with four gateways | Of 31.6 million events, confirmed 4 s after the end | p50 at 61 s |
| --- | --- | --- | --- | --- |
| Leaves a server for any gateway within 3 s | 9.2 | 1 to 3.7 s | 29.3 | 4.8 s |
| Stays at a server while most gateways are missing | 4.9 | 0.3 s | 25.3 | over 5 s |
| **And flees to a gateway first once they are back** | **4.1** | **0.3 s** | **30.2** | **71 ms** |

- **The first had a loop.** Clients were sent to the four gateways, found them silent, fled to a server, and were sent back. That made 100,000 dials in 20 s. Spread over nine doors, they made none.
  We had [rejected staying](reconnecting-alone.md) because it leaves much of the fleet on the voters. The voters did lose sight of their leader for moments, in all three runs, but held no election.
- **The second did not recover.** For a minute after a mass loss, a client that fled went to a server first. So clients traded the five swamped servers while 16 gateways stood idle.
  Both rules now ask whether the gateways are missing at present.
- The second and third also give each attempt at least a second when the client's own door works. That was not measured alone.
- **Open: the hot shard.** In the last run it fell 41 s behind at a crowded door, and its last 1.45 million events were not confirmed in time. Other shards waited up to 17 s, around the 5 s without gateways.

## A third of the gateways and a server cut off

Six gateways and a server, which happened to lead, for 20 s; the second client above. The p99 was at most 1.6 s in any second, and **the longest wait 4.1 s, against an aim of 2**.
There were 1.1 dials for each worker. We did not find the cause of the tail. A client waits for a silent door three times its worst recent delay, and here calm delays reach 0.5 s.

## Waits beside the relay

| Events/s | Gateways | Driftproof: p50, p99 | The bare relay |
| --- | --- | --- | --- |
| 486,000 | 8 | 240 ms, about 1.1 s, with a hot backlog | Collapsed: 9% confirmed |
| 486,000 | 16, Driftproof's confined to 2 cores | 41 ms, 151 ms | Collapsed: 12% confirmed |
| 195,000 | The same | 17 ms, 56 ms | 15 ms and about 40 ms for five seconds, then it collapsed too |

**So the relay gives no floor here, and the aim of 1.25 times its p99 is not shown.** Its gateways' VMs sent many packets again; we did not find out more.
A gateway's process used 0.65 of a core, and its VM 2.5. With 8 gateways the tunnels were full.

| At 486,000 a second, 16 gateways | Result | Aim |
| --- | --- | --- |
| The leader killed | Longest wait 477 ms, that second's p99 304 | 300 ms |
| The leader stopped with SIGSTOP | 677 ms, p99 501 | 500 ms |
| No fault | Each second's longest wait was 250 to 900 ms | |
| A 10 s backlog of the hot shard, with `Send` and batches of 1,000 | Drained in 2.5 s | 3 s |
| The same with the blocking loop and batches of 8,192 | 9 s of it in 41 s: a batch takes about 135 ms, which is 60,000 events a second | 3 s |

At 195,000 a second, where calm seconds had no wait over about 100 ms, the killed leader cost 304 ms and the stopped one 477.

## Two questions for release 0.5.0

One machine of 32 cores is three quarters full at Harborline's load, and its workers share twenty processes. So it leaves two questions.

1. **What does a failure cost 40,000 real processes, when the gateways have cores to spare?** On one machine the workers' own handshakes take the cores that the gateways need. The smallest cluster for this is the one above: a VM of 8 cores
   holds 1,250 processes, and the tunnels need 16 gateways.
2. **What limits 100,000 workers at a million events a second?** That load needs about 45 cores on loopback. The same VMs can try it, with half of them as gateways.

### The answers

These are single runs of e48fa161 with TLS and three servers. **The VMs' hosts were busy.** Over the cluster's life, they took from one gateway's VM and one of the workers' more time than those got, and from nine of the 51 over two fifths as much.
We ran no older commit on these VMs, so the waits cannot be compared with those above.

**40,000 processes, 486,000 events/s for 65 s.** Four of 16 gateways were killed at 20 s, four were paused at 35 s, and a follower was killed at 50 s. That was meant to be the leader, but it had handed over, since its VM was slow.
All 31.6 million events got the right numbers, and no lease was lost.

| | All 32 VMs of workers | Without the five that lost most time to their hosts |
| --- | --- | --- |
| The whole run: p50, p99 | 32, 677 ms | 32, 237 ms |
| Each calm second's p99 | 320 to 1,500 ms | 79 to 527 ms, median about 115 |
| Longest wait when calm | 2.9 s | 0.7 s |
| When the gateways are killed | 3.4 s | 1.3 s |
| When they are paused | 6.7 s | **3.7 s** |
| When the follower is killed | 3.0 s | 0.3 s |

A server's process used 2.2 to 2.6 cores, and those of four sampled gateways 0.3 to 0.5. A worker spent 223 µs on an event.

**Spare cores at the gateways do not bring a silent one's cost under a second,** though we had hoped so. The likely cause is that a client waits for a silent door a few times its worst recent delay, and calm delays here are hundreds of milliseconds.

**100,000 of the lab's workers, a million events/s for 20 s,** on 24 gateways and 24 VMs of workers, with `harborline`'s readers. All shards were held after 11.6 s. Every event was confirmed and read back, and no lease was lost.
But the p50 was 96 ms and **the p99 3.5 s.** Followers lagged 5.7 s at p99, and **short reads took 17 s at the median,** for a reason that we did not find.

The nodes' processes had cores to spare: the leader used 3.5 of 8, an event cost the servers 12.4 µs and the gateways 15.5, and the largest node took 1.8 GiB. A gateway's process used 0.65 of a core, and its VM about 2 with the tunnel.
The leader kept finding a few gateways much slower than the rest, first those whose hosts took most, and sent their clients away. The leadership moved once. So the rate fits one Raft group, and these VMs cannot show what its wait would be on a real network.

## Three questions for release 0.7.0

The client's sending and its renewals have been rebuilt since 0.6.0 (daddc1d4), and have run only on loopback. There the workers take the nodes' cores, and all servers share one disk.

1. **Does the loss of a quarter of the gateways cost 40,000 real processes a third of what it did in 0.6.0, and no lease?** And where does a calm append's time go? This needs the 51 VMs of the last runs, with both commits on the same ones.
2. **Do 100,000 workers at a million events a second, in three zones and with a consumer group, start within 20 s and outlast a zone?** Is their p99 a fifth of that of 0.6.0? This needs about 60 VMs, since a tunnel limits what a gateway carries.
3. **What breaks first when the load rises further?** The same VMs can show that.

[Another entry](five-years-on-separate-machines.md) answers the last two, and [a third](where-the-time-goes-on-many-machines.md) says where the time goes.

### The first answer is no

`bench/fleet` ran for 70 s with TLS, three servers, 16 gateways and 40 VMs of workers. Four gateways were killed at 25 s and started again at 35 s, and four others were paused from 45 to 60 s. The two commits ran in turn, on two clusters.
The very first pair had 32 VMs of workers. We then gave up the two that had lost most time to their hosts, and added ten. The load began 22 to 30 s after the first dial, and 60 to 70 s after it for 0.6.0.
**In every run, all 34,052,323 events were confirmed with the right numbers.** They were not read back.

| | bdd339ba | 0.6.0 beside it | 2db00c71, on the second cluster | 0.6.0 beside it |
| --- | --- | --- | --- | --- |
| Taken by the hosts, % | 13, 13, 14 | 13, 16, 18 | 21, 24, 22 | 23, 21, 22 |
| Every worker has a shard after, s | 11.4, 12.6, 11.7 | 58, 56, 59 | 34.1, 13.6, 12.1 | 62, 62, 68 |
| p50, ms | 28, 25, 24 | 25, 24, 34 | 41, 53, 101 | 43, 35, 48 |
| p99, s | 0.83, 0.29, 0.32 | 0.32, 0.96, 6.1 | 21.3, 5.8, 8.2 | 17.5, 1.1, 1.4 |
| **Longest wait, s** | **10.6, 7.5, 11.1** | 4.8, 15.0, 19.3 | **35.1, 15.8, 13.6** | 18.3, 19.3, 16.6 |
| The median VM's longest wait at the kill, s | 0.48, 0.35, 0.26 | 0.61, 0.58, 0.55 | 0.58, 0.91, 0.79 | 2.1, 0.75, 1.6 |
| And at the pause | 0.79, 0.79, 0.79 | 1.1, 1.1, 1.3 | 7.8, 0.91, 4.1 | 2.7, 1.2, 2.7 |
| Leases lost | 0, 0, 0 | 0, 0, 64,512 | **500**, 0, 0 | 540,281, 0, 0 |

**The start is five times as fast. The longest wait is not a third of what it was, but about three quarters, and one run lost leases.** The lost leases of both releases were all on VMs whose hosts took 4 to 6 of their 8 cores.
Those of 0.6.0 went during its start. Ours belonged to ten workers on two VMs with 0.3 of a core idle, which lost next to no packets. They went from 3 s after the pause on, and we did not trace the clients.

**On the second cluster our p99 was worse than that of 0.6.0 in all three pairs.** We cannot tell whether the commit or the busier hosts made it differ from the first. We saw two causes.

- **The hot shard's worker was slow.** It has a tenth of all events, so it alone sets the p99. It fell 23 s behind in the first run and 7 s in the second, on VMs that lost 3 to 5 cores. The same happened to 0.6.0 in its first run.
- **One gateway had far too many clients.** With no zone named, [the fleet spreads by noisy round trips](where-the-time-goes-on-many-machines.md#what-it-says), and the busiest gateway had 6,000 to 8,300 where 2,500 is even. 0.6.0's had 4,500 to 6,900.
  During the last pause that VM dropped 5,600 packets a second, against 900 for 0.6.0. This looks like [the full link](five-years-on-separate-machines.md#more-load) of the larger runs.

One run of bdd339ba with a zone named for all had no gateway over 2,802 clients, a p99 of 0.17 s and a longest wait of 6.1 s. So the next things to try are a choice among doors that one noisy sample cannot skew, and a client that slows down when its own packets are lost.
