# Where the time goes on many machines

`bench/fleet` ran the main job at bdd339ba: 40,000 worker processes with TLS, 2 million shards and 486,000 events a second, with no readers and no retention. The workers had 40 VMs of 8 cores, where Harborline has 3,000 machines.
Three servers had 8 cores each, and 16 gateways had 4. [The other entry](fleet-on-separate-machines.md#three-questions-for-release-070) has the faults' schedule and the runs of 0.6.0.

**These VMs are much slower than real machines.** All traffic goes through a tunnel in each VM, an idle round trip takes 2 to 3 ms, and the hosts took up to 5.5 of a VM's 8 cores, from different VMs in turn.

## The table

Cells give two runs on the same VMs. A machine has finished a phase when its last worker has. Calm figures are of seconds 5 to 22, and the shares of seconds 5 to 20.

| Phase | The limit, and how we counted it | Half of the machines | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Connect | 1.3 s: 40,000 handshakes on the gateways' 64 cores, at an assumed 2 ms each | 4.8, 5.4 s | 5.1, 5.6 s | 8.5, 7.5 s | Not traced. For the first 4 s the servers' tunnels are nearly full, at 0.9 of a core |
| Every worker has its shards | 2.3 s: that, and 2 million grants at 0.5 µs | 9.0, 8.5 s | 9.2, 8.6 s | 12.6, 11.7 s | They waited for others. The first deal begins 6 s after the first join at the latest, and those who came after it waited for shards to be recalled |
| Steady appends: each machine's p99 | 4, 17 and 249 ms for these three columns with `none`, which only runs the workers' timers | 75, 167 ms | 204, 262 ms | 2,137, 431 ms | A slower machine. The hosts took 5.0 and 4.9 of its 8 cores, and 1.0 and 0.8 from the median VM |
| A quarter of the gateways are killed: each machine's longest wait | About 15 ms: a refusal, a new path and an append | 353, 262 ms | 454, 390 ms | 2.5, 4.1 s | A slower machine. On the 36 and 35 VMs that had 1.5 cores idle, the last took 582 and 390 ms |
| A quarter are paused | About 0.3 s: the silence that a client waits for, and those 15 ms | 786, 786 ms | 869, 1,116 ms | 6.1, 8.2 s | The same. On 37 and 35 such VMs, the last took 869 and 1,116 ms |

| One append, when calm | p50 | p99 | Mean |
| --- | --- | --- | --- |
| **Driftproof** | **23.7, 23.7 ms** | **249, 225 ms** | 36.5, 34.2 ms |
| The limit: three idle round trips (2.9, 2.3 and 1.9 ms), a sync (0.7) and the worker's timer (0.7) | 8.5 ms | | |
| The same with the round trips that a bare UDP echo took during the run (3.7, 3.8 and 4.8 ms; 3.9, 5.1 and 4.6) | 13.7, 15.0 ms | | |
| `none` | 0.7 ms | 17.6 ms | 1.6 ms |
| `relay` | It collapsed, with 3.4 s | 9.1 s | |
| At a fifth of the rate: Driftproof, with a zone named | 12.4 ms | 61 ms | 15.5 ms |
| At a fifth of the rate: `relay` | 17.6 ms | 151 ms | 26.8 ms |

So the median is 2.8 times the limit of idle links, and 1.6 to 1.7 times that of the links as they were. `relay` is no floor here. At full rate its gateways' VMs dropped 5,000 packets a second each, and at a fifth it ran once, with its leader on a slower VM.

| Share of the VMs' cores, % | The program | Its kernel work | The tunnel | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| The leader | 13, 15 | 23, 25 | 6, 8 | 4, 4 | 12, 7 | 43, 41 |
| Followers | 11, 11 | 17, 15 | 4, 4 | 3, 4 | 21, 17 | 44, 50 |
| Gateways | 5, 5 | 24, 23 | 11, 10 | 0, 0 | 9, 14 | 52, 48 |
| Workers | 14, 14 | 19, 19 | 6, 6 | 0, 0 | 18, 16 | 43, 45 |

These come from `/proc/stat` and the tunnel's own counters, read each second. The second column is all other time in the kernel, which we did not split further. In a gateway's VM, whose process uses 0.35 of a core, most of it is outside that process.
A server's disk was busy for 37 to 45% of the time. The leader's link carried 93 to 101 MB/s each way, of the 245 that we have seen it send.

| What the mean append waits for | ms | Measured by |
| --- | --- | --- |
| Its timer, in the worker | 1.6 | `none` |
| The way to the gateway and back | 6.1, 7.1 | A UDP echo with real-time priority, 20 times a second from each VM |
| The gateway's queue | 0.7, 0.7 | `door_append_stage_seconds` |
| The commit | 15.4, 15.1 | The same |
| Of that, the way to the leader and back | 4.3, 7.1 | The echo |
| Of that, the way to a follower and back, at the median | 4.8, 4.6 | The echo |
| Of that, a sync | 1.2, 1.0 | `log_sync_seconds` |
| The rest: a core in the worker's VM, the shard's previous append, and lost datagrams | 12.7, 9.7 | By subtraction. The gateways count appends and the workers events, so it is rough |

## What it says

**The machines mostly wait, and mostly for the network.** Three round trips are 15 to 19 ms of a mean of 35, and no role has under two fifths of its cores idle. The product's own queue and its sync are 2 ms.

**The tail has two causes.** A third run kept a trace of each client's probes, and printed it after each wait of over a second. We read the 22 longest.

- **The worker did not run.** In most of them, its timers fired 0.6 to 2.2 s late. A client takes that for a delay of twice as much, and is then slow to call its door silent. No change to the service can help a process that has no core.
- **A datagram was lost just after a slow answer.** A client in a crowd then waits six times the queue before it probes, up to 2.5 s, which [keeps an overload from feeding itself](one-allowance.md). The two longest waits, 6.0 and 5.4 s, ended with such a late probe.
  This is the likely reason why one slow gateway cost workers on most VMs seconds. In the two runs above, a gateway's echo rose to 613 and 218 ms and its VM dropped a burst of packets, and waits reached 7.5 and 3.5 s.

Those two probes came after 5 s, and not after 2.5. The reply to a renewal does not say which appends the door holds, yet it begins the wait anew, as a test now shows. [We tried leaving the wait alone](patches/probe-past-a-renewal.diff).
In that test the probe then came after 3.4 s and not 4.0, where 3.1 is right, because the allowance also counts from the last answer. And one of five seeds of the simulated overload held an election. It was [fixed later](bugs/answered-renewal-puts-off-a-probe.md).

**A fleet with no zone spreads unevenly here.** A client whose door is over 1 ms away times every other door once, and avoids those that took over twice the best. In a start those samples are noise. The gateways had 916 to 4,696 clients each in the first run,
and the fleet made 775,000 dials to start. With one zone named for all, no gateway had over 2,802, the start took 157,000 dials and 9.9 s, and the calm p50 and p99 were 15.9 and 151 ms. That is one run, in which the hosts took less from the servers.

**What stands in the way** of twice the limit is a lost or late packet in a busy VM. These VMs cannot show whether the p99 of 10 ms holds, since `none` alone has 17.6.
