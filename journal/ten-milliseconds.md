# From 30 ms toward 10

## Problem

With [datagrams](append-datagrams.md), `harborline` had a p99 of 31 to 51 ms on a quiet host, and at times of 200 to 600 for no reason that we could see. Its cores were three quarters busy, at which 32 of them should hardly queue.

## How we looked

A throwaway build kept a histogram of each stage for each second, and read its settings from a file. So one run of a minute tried ten variants on the same VM, for 5 s each. We also read how long each thread had waited for a core.

| Stage, p50 / p99 in ms | A quarter of the load on ten cores, data in memory | All of it, in memory | All of it, on ext4 |
| --- | --- | --- | --- |
| Between two passes of a lab machine. An event meets half of this twice | 0.9 / 1.8 | 1.1 / 3.6 | 1.2 / 3.9 to 9.3 |
| Between two reads of a gateway's socket. It meets half of this once | 0.9 / 1.8 | 1.2 / 5.5 | 1.0 to 1.5 / 5.1 to 15.7 |
| From the gateway to the servers and back | 1.2 / 2.8 | 2.1 / 6.6 | 3.0 to 5.1 / 7.8 to 17.1 |
| Sending the answers | 0.35 / 0.8 | 0.5 / 2.3 | 0.4 to 0.6 / 1.8 to 4.7 |
| The wait's p99 | 6.1 | 11 to 12 | 12 to 30 |

**No stage holds the tail. Each of a dozen wake-ups waits for a core,** and threads wait 0.5 to 0.8 times as long as they run. On a busy machine Linux looks at only a few cores for an idle one. As a bound, we gave all threads a real-time policy,
which looks at every core: with data in memory, the p99 was then 7 to 9 ms. On ext4 it was 25 to 71, probably since the disk's own threads starved. That needs privileges too, so it is not used.

So the p99 follows the cores in use, and steeply. The same build on ext4, on hosts whose cores ran slower or quicker, with steal under 0.5%:

| Cores busy, of 32 | 22.4 | 24 to 24.6 | 24.7 to 25.3 |
| --- | --- | --- | --- |
| Each second's p99, ms | 12 to 13 | 14 to 53 | 21 to 79 |

## What gained

All but the last row are **the lab's gain, and not the product's.**

| Cause | Change | Gain by itself |
| --- | --- | --- |
| Every 5 s all machines stood still for 10 to 20 ms. The false clock waited on a futex with that timeout, and each new wait kept a machine's only processor until Go's monitor took it back | No timeout | At a quarter of the load, the worst seconds' gaps between passes fell from 11 to 19 ms to under 5 |
| Two machines that fell behind on one core never slept again. Linux chooses a core when a thread wakes, so they stayed together | Each machine has two cores, and shares each with at most one other | This was the unexplained p99. In one run it was 87 to 702 ms without fixed cores, and 28 to 49 with them |
| The first use of a huge page takes 4.7 ms on these VMs, and a machine's garbage kept filling new ones | No new huge pages in the timed part | Not timed alone |
| Answers on connections and timers woke a machine twice in each pass | It sleeps through them, and polls once | 0.4 cores of the fleet's 10, in one noisy pair |
| Fetching memory ahead used loads, which wait, and followed pointers | The processor's own instruction, on a flat list for each client | 6 to 10% of the fleet's CPU. Gateways use the instruction too: about 0.4 µs an event |
| A server's collector took all 32 cores | Eight threads for a server that shares the host with a large fleet | With six: 0.3 cores, and the servers waited a third less for cores |
| An answer that came during a pass waited for the next | A second look at the end of each pass | About 0.3 ms off the median, at a quarter of the load |
| With zones, each worker had its own socket | The shared socket goes through the fault injector | In a smaller `three-zones`, 15.4 µs an event in the fleet against 25.9, and a p99 of 12.5 ms against 14.7 |
| A renewal on an idle connection took three packets, two wake-ups and cold TLS state | Four renewals of five go beside the appends, in the datagram that late ones always had | About 0.7 cores at the gateways and 0.6 in the fleet, in one noisy pair |

A frame on the path would have saved the door 0.1 µs more for each event, but needed a new format. Some renewals stay on the connection, since they keep it open, tell the door where notices go, and bring new passes.

**That change had a fault.** The service took a session that renews only by datagram for one that cannot reach a door, and so dealt healthy workers no shards. A renewal now says whether its client has a connection.
But a client can then take 15 s to notice that its connection is cut, and is dealt shards meanwhile. A conformance rule caught that. We first kept the saving for crowds, which only hid the fault from that rule.
**So it is taken out.** 3a1dc828 is the last commit that has it, and all results below include it.
Run in turn for 12 s, the p99 with it was 201, 31 and 13.2 ms (steal 9.7, 4.5, 0.1%), and without it 58, 18.9 and 11.0 (9.4, 0.6, 0%). The quiet pair used 23.0 cores with it and 22.4 without.
**So the gain in the table was not real:** we had trusted one noisy pair.

## What did not

| Trial | Result |
| --- | --- |
| Short slices for the nodes or the fleet, or `SCHED_BATCH` for the fleet | No change |
| Twelve or fourteen cores for the fleet, and the rest for the nodes | As good as two cores for each machine, but leaves no room for a burst of handshakes |
| One core for each machine | 12 to 16 ms against 11 to 12 |
| Rounds of 500 or 1,000 µs at the door, and not 750 | No change |
| The door's loop sleeps in a raw system call | Its gap is 0.1 ms shorter. The p99 is the same |
| The goroutine that reads the results sends all answers itself, to save a wake-up | **Twice the p99.** Later results queue behind it |
| It sends none itself | The wait moves from one stage to the next |
| The door reads its ports a second time in each round, or sends a bundle at the end of every round | No change |
| The door keeps the ciphers of passes, in up to 32 MiB | It collects every 13 s and not every 10. Left out |

### Eight more, in one run

Variants that last 5 s each cannot be told from the host's own changes. So a throwaway build switched eight variants on and off at random, every 200 ms, and a regression over neighbouring periods gave each one's effect by itself.
This is `harborline` at full size with data in memory, over 226 periods whose median p50 and p99 were 5.2 and 10.9 ms. The standard errors are 1.7 and 3.0%.

| Variant | p50 | p99 |
| --- | --- | --- |
| One goroutine writes all small replies of a door, in place of one for each connection | -0.2% | +1.3% |
| Each round first wakes a thread to poll the network | +2.9% | +1.8% |
| The lab's machines pass twice as often | -3.7% | -0.8% |
| The door's rounds are 400 µs apart, and its bundles 300 | -1.0% | +4.2% |
| A goroutine sends 32 answers, and not 64 | 0.0% | -3.8% |
| Three threads for a gateway | +2.3% | +0.1% |
| Four threads for a server | +2.7% | +3.2% |
| The servers have eleven cores to themselves | +7.5% | +15.9% |

We had expected the first two to gain, since a gateway starts a hundred goroutines at once for each entry of renewals, and Go leaves the network unpolled while a goroutine that it woke runs.
**None gains clearly, so none is kept.** The settings lie on a flat optimum, and only less work for each event moves the wait.
The one change that stays spares a door the check for unknown fields by reflection, which took 0.16 µs of an event's 14 in a profile.

## Result

`harborline` with TLS on ext4, 15 timed seconds. Each commit ran under its own lab, in turn, and kept every promise. The servers' own changes of this time are included.

| | Steal | p50 ms | p99 ms | Longest | Followers' lag, p99 | Cores of the nodes, and of the fleet |
| --- | --- | --- | --- | --- | --- | --- |
| 038032ff | about 4, 0, 0% | 129, 76, 75 | 530, 385, 371 | 2,139 to 2,779 | 513, 226, 200 | 14.1 to 14.4, 11.2 to 11.9 |
| 10700829 | 0.1, 0, 0% | 6.9, 5.8, 6.3 | **15.8, 11.0, 12.5** | 28 to 42 | 30, 30, 55 | 13.0 to 13.6, 8.8 to 9.3 |

That is 30 to 35 times lower, and still **misses 10 ms, and the followers' 20.** The gateways spent 12.9 to 13.3 µs on an event, against an aim of 9.

At 54ed911c we ran the scenario unchanged, for 40 s. With 0.1% steal its p99 was **11.7 ms**, and it kept every bound but those on the two p99 waits: followers lagged by 18.9 ms. With 10 and 18% steal the p99 was 206 and 67 ms.

**The lab's gain does nothing for the release.** Its nodes under this lab had a p99 of 805 ms, in one run with 0.3% steal. That is worse than under its own, whose machines wake for each answer on a connection.
So the product's work was needed to get below the knee, and of the step from 31 ms to 12, most is the lab's.

With two gateways on four cores, three runs at 212,500 events/s had a p99 of 7.1 to 7.5 ms. Earlier, single runs of 8 s had a p99 of 7.6 ms at 200,000 events/s, 12.6 at 250,000 and 12.4 at 300,000. The release [reached 96,000 to 105,000](measuring.md), on another VM and under an earlier lab.

## What is left

On a quick host an event costs 11 µs in the servers, 10.3 in the gateways, 12.5 in the fleet and 1.6 in the readers. The kernel's UDP is 4 of the gateways' and 4.3 of the fleet's, and no other item is over 1.
About 25 busy clients use their connections, for some 0.7 µs more than datagrams would cost. They would need appends that span several datagrams, which we did not build.

A gateway with 10,000 workers collects its garbage every 10 s, with 115 ms of CPU. Nearly all of that garbage is renewals', at 4 KB each. On two cores a collection lasts 200 ms, which is enough to show in the p99.
