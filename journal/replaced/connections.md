# A goroutine for each connection, or an event loop

## Problem

`harborline.toml` (40,000 connections, 4 gateways, 500,000 events a second) fills a 32-core virtual machine: p50 115 ms,
p99 940 ms. A gateway took 2.2 cores, 57% of it in sockets' reads and writes, and the fleet 12.4. Would an event loop make room?

**Chosen: goroutines, and a gateway keeps to six cores.** That is five lines, and gives about two thirds of the CPU that the
loop saves. The loop is 250 lines and did not serve TLS. **Nothing tried here gets this scenario near its 10 ms on one machine.**

## Before there was a product

A throwaway server on 6 cores, with 13,000 connections and 165,000 events a second. Ranges of three runs:

| Server | µs an event | KiB a connection | p99 ms |
| --- | --- | --- | --- |
| gRPC (saturated) | 32.0-33.5 | 52-57 | 78-99 |
| Frames, a reader and a writer for each connection | 25.3-26.2 | 7.7-7.8 | 2.4-2.7 |
| Frames, pooled writers | 22.6-24.3 | 5.0-5.1 | 1.9-2.1 |
| gnet | 19.4-21.5 | 1.5-1.6 | 1.9-2.6 |
| Pooled writers, TLS | 24.9-26.8 | 27-28 | 3.2-5.9 |
| Pooled writers, 512 B of garbage an event | 23.1-25.4 | 10.2-10.4 | 10.8-16.9 |
| gnet, the same garbage | 20.8-22.7 | 1.5 | 2.3-3.8 |

## What was built

Commit `f3f7c6f` has all of these behind environment variables, and `6beb9cd` removes them. They were timed on a slightly earlier base.

| Name | Variable | What it does |
| --- | --- | --- |
| loops | `DP_LOOPS`, `DP_NAP=500` | An epoll loop takes a socket from Go's poller after the handshake. A round reads each ready socket once and fills one bundle. A crowded round lasts at least 500 µs |
| writers | `DP_SHARE=32` | Acks are written from one queue, by a goroutine for each 32 waiting connections, not one for each 12 in a bundle |
| direct | `DP_DIRECT=1` | A client with nothing unanswered writes in the caller's goroutine |
| N cores | `DP_PROCS` | A gateway's `GOMAXPROCS` |
| one | `DP_ONE=1` | The fleet's processes get one thread each |
| reno, late | `DP_RENO=1`, `DP_LATEACK=1` | Reno for BBR; the client clears `TCP_QUICKACK` after a write, to avoid bare ACKs |

The loop is our own, on x/sys, since gnet would have replaced the frame reader and outbox that TLS still needs. Memory was not compared.

## Measured

Four sittings, A to D, each on a fresh 32-core virtual machine whose host had other tenants. Compare only within a sitting.
Each figure is one run, timed for 2 to 5 s. A star marks a run whose CPUs waited over 20 s in all for the host.
"Nodes" is the cores of the three servers and the gateways.

**One gateway, 13,000 connections, 165,000 events a second:**

```sh
driftlab run scenarios/harborline.toml --set workers=13000 --set shards=130000 --set machines=7 \
  --set rate=165000 --set 'hot=[]' --set gateways=1 --set 'reader=[]' --set warmup=1s --set duration=4s
```

| | Variant | Nodes | Fleet | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| B | as it was | 11.2\*, 11.4 | 10.8\*, 8.6 | 2,367\*, 3.8 | 6,963\*, 10.5 |
| B | writers, direct | 11.6, 11.5 | 8.8, 8.4 | 5.1, 4.6 | 23, 12 |
| B | writers, direct, 2 loops | 7.1, 7.5 | 8.3, 8.8 | 3.7, 3.9 | 11, 13 |
| B | writers, direct, one, 4 cores | 6.9, 6.9 | 5.1, 5.1 | 3.6, 3.4 | 13, 10 |
| B | writers, direct, one, 2 loops, reno, late | 6.5, 6.5 | 5.0, 5.4 | 3.9, 4.4 | 11, 14 |
| C | 6 cores | 9.7\*, 8.4 | 10.7\*, 9.3 | 705\*, 2.9 | 2,580\*, 8.3 |
| C | 4 cores | 6.6\*, 7.2 | 8.9\*, 9.0 | 21\*, 5.4 | 51\*, 21 |
| C | 4 cores, and 8 for servers | 7.1\*, 7.1 | 7.2\*, 6.9 | 8.1\*, 7.5 | 67\*, 25 |
| C | 4 cores, writers, direct | 7.3\*, 7.1 | 9.8\*, 9.3 | 14\*, 6.4 | 38\*, 60 |
| C | 4 cores, 2 loops | 6.9, 7.0 | 9.5, 9.7 | 8.7, 7.3 | 40, 24 |
| D | as it was | 11.5\*, 11.7, 11.8, 11.7 | 9.5 each time | 5.6\*, 4.8, 4.7, 4.6 | 18\*, 13, 10, 11 |
| D | **6 cores** | 10.3\*, 8.8, 8.9, 8.9 | 11.6\*, 10.7, 10.6, 10.5 | 214\*, 4.0, 3.3, 3.4 | 1,204\*, 29, 8.8, 9.5 |

**The whole scenario.** "Unfinished" runs were stopped after 30 to 50 s, and not looked into.

| | Variant | Nodes | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| A | as it was | 14.7\* | 5,292\* | 11,436\* |
| A | writers | 13.7\* | 368\* | 4,375\* |
| A | writers, 1 loop | 10.1\* | 416\* | 6,455\* |
| A | writers, 1 loop, direct | unfinished\* | | |
| A | writers, direct, one | 16.5 | 258 | 1,937 |
| A | the same, 3 cores | 13.2 | 97 | 713 |
| A | the same, 1 loop instead | 11.8 | 206 | 4,702 |
| A | the same, 1 loop and reno | 12.8 | 55 | 1,012 |
| A | the same, 1 loop and late | 12.4 | 53 | 1,155 |
| A | the same, 2 loops that never nap | 14.2 | 53 | 361 |
| B | as it was | 15.7\*, 15.4 | 307\*, 69 | 4,882\*, 549 |
| B | writers, direct | 15.2, 15.2 | 96, 67 | 885, 780 |
| B | writers, direct, 2 loops | 12.8, 13.1 | 51, 49 | 588, 315 |
| B | writers, direct, one, 4 cores | 13.8, 14.2 | 62, 36 | 838, 264 |
| B | writers, direct, one, 2 loops, reno, late | 14.0, 13.4 | 62, 80 | 1,929, 1,651 |
| C | 6 cores | unfinished\*, 13.3 | 97 | 766 |
| C | 4 cores | 12.1\*, 12.6 | 324\*, 95 | 3,645\*, 1,077 |
| C | 4 cores, and 8 for servers | 10.4\*, 12.9 | 901\*, 72 | 5,439\*, 782 |
| C | 4 cores, writers, direct | 11.9\*, 12.8 | 328\*, 105 | 4,571\*, 1,462 |
| C | 4 cores, 2 loops | 12.5, 12.7 | 93, 97 | 3,408, 1,090 |
| D | as it was | 14.4\*, 14.9, 15.4, 15.3 | 899\*, 557, 306, 239 | 4,735\*, 4,391, 3,916, 3,932 |
| D | **6 cores** | unfinished\*, 13.1, 13.8, 13.5 | 495, 143, 90 | 3,555, 1,757, 467 |

The first run of every sitting was by far its worst, whatever the variant. In C and D that was "6 cores".

## Reading

- **The loop's saving can be had without a loop.** It saves four cores at one door, and so does a limit of four cores.
  Under that limit the loop adds nothing. So the cost seems to be waking idle threads, and not goroutines or the second read.
- **Four cores are too few** on a slower host, where p99 rose from 8 to 21 ms. Six kept the waits.
- **Part of the saving moves.** With six cores the fleet took about one core more, so the machine gains two at one door
  and under one in the whole scenario. History reads stayed seconds behind in D, with or without the limit.
- **Wrong guesses:** fewer ack writers, direct writes and Reno changed nothing that shows above the noise. Late ACKs saved
  about 4% of the packets in one run. Each needs code or overrides an operator's setting, so none was kept.
- One thread for each fleet process saves three cores at one door, but nothing clear in the whole scenario, so the lab is unchanged.
- Not measured: the limit with TLS, during a storm of handshakes, or with a network card.
