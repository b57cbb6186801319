# 40,000 connections on one machine

## Problem

`harborline` had a p99 of 700 to 900 ms on one 32-vCPU VM, and of 2 to 8 s on slower ones. `surge` and `thousand-nodes` missed their bounds. We expected to find CPU to save.
What we found was a busy connection with too little credit, a load generator that held the hot shard back, and storms of handshakes.

Figures are single runs with TLS, of 10 s for `harborline`. Each call had a fresh VM, whose host took from 0 to 15% of its time, so trust only large differences.
[figures-of-format-3](measurements/figures-of-format-3.md) has the final pairs.

## Where the CPU goes

From `perf record -a` at 500,000 events/s, before any change. The kernel passed about 950,000 TCP segments a second.

| Who | Cores | Of which |
| --- | --- | --- |
| The fleet | 13.2 | System calls 5.2, of which sending 3.5. The lab's generator and checks 1.2. The rest is the client, TLS and Go's scheduler |
| Four gateways | 8.7 | System calls 4.4, of which sending 3.1. Packing 0.4 |
| Three servers | 6.2 | |
| Idle | 3.6 | The kernel leaves these idle while threads queue |

No function has more than 0.6 cores of its own. The ciphers are a small part, and the top of the list is whatever first touches a connection's memory, so we take the rest for cache misses.
A connection sends about ten events a second, so waiting merges few of them. By arithmetic, 40 ms of gathering leaves 290,000 packets a second each way and 100 ms leaves 225,000, against some 350,000
with none. The machine carries about 250,000. So **the median cannot fall much under 60 ms here** unless a packet gets 30% cheaper, and the savings that we could see were about 1% each: the boot
clock's system call, the read that finds nothing, and the layout of the timers' heap. We made none of them.

## What each change gained

| `harborline` | p50, ms | p99, ms | The hot shard's p99 |
| --- | --- | --- | --- |
| As it was, with BBR and with CUBIC | lost, 177 | lost, 8,617 | 10,420, 9,371 |
| 3835a9c and 59b2783, on the next VM | 117, 96 | 2,408, 750 | 3,186, 987 |
| Credit follows the last second's use | 123, 100 | 1,146, 1,982 | 1,413, 2,449 |
| That, with huge pages for every process | 70, 64 | 443, 856 | 868, 1,323 |
| **The generator keeps up with the hot shard, and the fleet has huge pages** | 78 | 254 | 223 |
| That, with huge pages for the gateways too (not kept) | 72 | 286 | 296 |
| With [pacing](pacing-clients.md) as first built | 96 | 584 | 89 |
| With gentler pacing | 72 | 336 | 226 |
| With a spacing that tends to 8 or 24 times the queue (not kept) | 90, 74 | 454, 330 | 655, 333 |

The first run's p50 and p99 were cut off our copy of its output.

**Most of this is a change to the lab, not a gain of the product.** With the same generator, 3835a9c has a p99 of 362 and 454 ms. So `harborline` is no faster than the release.

- **Credit** followed what a connection had unanswered at the door. That is next to nothing at the end of each burst, so the last word of every round trip was a small credit.
  It now follows the bytes answered in about the last second. A quiet connection still has only its share, which is what saved leases in a surge.
- **The generator** made at most two appends of 128 KiB for a shard in each pass. A pass took 30 ms on the full machine, which allowed less than the hot shard's 50,000 events/s. The backlog counted as the service's.
  It also spent a shard's allowance for catching up on merely keeping its place, so in `zone-returns` the hot shard stayed 9 s behind for good.
- **Pacing** costs this scenario some of its p99 and much of its longest wait, which rose from 0.6 s to between 1.5 and 2.5 s. In return the hot shard's median fell from 84 to 29 ms, and a history read's from seconds to 30 ms.
  A flow with all of its credit pending is no longer paced. With 8 KiB of credit it sent one credit a second, and `doors-short` had waits of 6 to 9 s. The next run's longest was 4.3 s.

## One stall, and 50,000 handshakes

In `surge` and `thousand-nodes`, handshakes took 5 to 6 cores long before any fault. A scratch build logged the reason for each. When the load began, 33,000 and 52,000 were begun within 3 s because a door seemed silent,
and at most a quarter ended in a move. A client waits 350 ms for a calm door, so we infer a stall of about that length. The handshakes left 5 s of backlog.

| Option | |
| --- | --- |
| A longer fixed wait | Slows every small cluster's failover |
| Ask another door by datagram first | Only shows that the other door is well, which it is until all arrive |
| **Clients take turns, by the size of their door's crowd** | **Built.** The door already says how many they are |

A door's clients now find it silent, or dial after it has ended, at 5,000 a second. A door with 500 connections or fewer is left as before, and so is one that TCP cannot reach.
The price is that a client of a door with 10,000 connections may wait 2 s longer, even if only its own connection broke. A door repeats its Welcome when its connections have doubled, since its first clients would not know of the crowd.

| `thousand-nodes` | Handshakes for silence, at the start | Longest takeover, s |
| --- | --- | --- |
| Before | 76,000 | 54, in another run, which lost 4 leases. The counted run lost 24,652 while its host took 15% |
| Turns for silence, with the first pacing and the lab's changes below | 8,500 | 14.6 |
| Turns after an end too, with proportional pacing, on a quiet host | 200 | 12.7 |

`surge` went from 431,000 events/s under overload to 889,000 in the same step. These parts were not measured apart.

## The lab's own cost

Hundreds of machines on one host now have one thread each, wake less often, and do not preempt a door. One thread took `doors-short`'s fleet from 15.9 to 13.7 cores. The fault injector and the wrapper for paused machines
had hidden the client's fast socket calls, and no longer do. A lower priority for `harborline`'s 20 machines made its p99 worse, 655 ms against 327.

## Left

`surge` clears its backlog 13 to 18 s after the overload on a quiet host, but counts as recovered only with a p99 under 100 ms. Its 200 machines fill the VM even in the calm, where the p99 was about 600 ms.
With the machines waking every 21 ms, not 8, it was 85 ms until one stall started pacing. We did not keep that, since it would change every other crowded run.
