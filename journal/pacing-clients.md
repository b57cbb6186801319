# Pacing a crowd of clients

## Problem

We ran `harborline` with TLS on twelve VMs of 8 cores: three servers, four gateways and five hosts of workers. With no fault at all it confirmed 426,000 of 500,000 events a second.
The p99 was 29 s, the hot shard was 30 s behind, and **250 healthy leases were lost**, which breaks promise 8. No machine was short of CPU.

The kernel's counters gave the cause. A VM's network passes about 100,000 packets a second, queues about 60 ms of them, and drops the rest. The workers' hosts sent a tenth of their
segments again, and had 1.1 million timeouts. Clients took their doors for dead, and dialled 350,000 times where 80,000 were needed. Cloud VMs have such limits on packets too.

TCP cannot help, because its window is never less than one packet, and 40,000 such windows are already too many. Our own rule, to send nothing while an answer is awaited, has the same floor.
It leaves one packet in flight for each client, so the shared queue must hold all 40,000 of them.

## Options

If the path carries C packets a second for N clients, each client can send only every P = N/C, whatever we do. The choice is where it waits. In the shared queue, an append waits half of P
to be sent and then P more, and so does every renewal and every packet of the hot shard. In the client, it waits half of P and then finds the way clear.

| Option | For | Against | |
| --- | --- | --- | --- |
| More gateways | It is the right answer for the calm | It does nothing for a surge, or for the loss of gateways | In the sizing guide |
| The door tells clients a rate | One controller for a door | A door cannot see a queue in the network, or on the workers' hosts | No |
| Clients back off when TCP sends again | A sure sign | It needs loss, so it misses a door that is short of CPU, and it works only on Linux | No |
| Clients back off when answers are slow | No change of protocol | A slow disk or an election would slow them further, to no purpose | Tried first, below |
| **Clients back off when the trip to the door is slow** | It sees the network, the door's sockets and the client's own host, and nothing else | The door must say how long it held each append: 9 bytes in a packet of acks | **Built** |

Swift (Kumar and others, SIGCOMM 2020) also paces below one packet for each round trip. Only a door with 256 connections or more sends the new frame, so a small deployment is never paced.
A client whose acks come without it drops its spacing, which no trip would narrow again. Released clients ignore it. A flow with 16 KiB pending is not paced either, which leaves the hot shard free.

## Finding the rule

Each row is one run of 20 s on those VMs, without the readers. The first row had them, and lasted 30 s. Some VMs lose cores to their hosts, so differences under two times mean little.
A *queued* trip is one that took longer than the quickest of the last 32.

| Rule | p50 ms | p99 | Hot p99 | Segments sent again | Leases lost |
| --- | --- | --- | --- | --- | --- |
| None | 1,065 | 28,901 | 30,474 | 3.3 million | 250 |
| Rest for three times the last delay, with no memory; two runs | 526, 621 | 11,108, 20,972 | 12,124, 22,217 | 1.9 and 1.8 million | 0, 395 |
| Add 1.5 times the queueing over 10 ms, and leak 8% | 115 | 2,056 | 2,327 | 625,000 | 0 |
| Add 3 times the queueing over 5 ms, and leak 5% | 89 | 592 | 157 | 264,000 | 0 |
| Add twice the queueing up to 40 ms, or else take off 20% | 109 | 1,835 | 1,022 | 768,000 | 0 |
| Add 3 times the queueing, or else take off 7% (about ed2009f) | 101 | 612 | 158 | 333,000 | 0 |
| Add the queueing from 10 to 60 ms, or else take off an eighth of the time passed (3a522d2) | 158 | 5,292 | 5,833 | 1.1 million | 0 |
| That, up to 120 ms, and renewals also measure the distance | 105 | 1,335 | 727 | 782,000 | 0 |
| That, up to 250 ms, and a twelfth (193acfd) | 127 | 1,036 | 417 | 475,000 | 0 |
| Up to 150 ms, and one more sixteenth for each clear trip in a row | 114 | 3,162 | 4,686 | 623,000 | 0 |
| **That, up to 250 ms** | **124** | **1,081** | **1,360** | **462,000** | **0** |

In the second row one host began 23 s late, by a mistake of ours. Two of the early rows also made clients more patient with a door whose kernel is silent. Row six did as well without that, so we dropped it.

- **A rule with no memory failed.** The queue is full at 60 ms, so its signal cannot grow with the overload, and the spacing needed is 300 to 500 ms. The rule has to add up what it sees.
- **The strongest rule won here, and was wrong.** It also added up ordinary jitter. On one machine, the calm part of `surge` had a p99 of 800 ms. On the VMs, `thousand-nodes` had a calm p99 of 250 ms, and took over 10 s to come down after each fault.
- **So we made a model:** 600 clients, one queue that drops at 55 ms, jitter and short pauses. It showed the same fault, and let us try 36 rules in 16 s.
- **The model's best rule then failed on the VMs,** with a p99 of 5 s. The model's clients knew their distance from the door. Real ones all began to append at once, never saw an empty queue, and took the full one for distance.
  With that put in, the model gave 4.4 s too. A renewal's time is an upper bound on the distance, and every client has one before its first append, so those now count. In the model that alone took the p99 from 4,437 to 370 ms.
- **A fixed rate of narrowing was too slow on one full machine.** There one stall raised the spacing for 6 to 12 s. Long runs of clear trips happen only once the queue has gone, so each now narrows more than the last.

| In the model, p99 in ms | Calm, with jitter | 3 to 10 s after an overload | Three times the packets that fit |
| --- | --- | --- | --- |
| No pacing | 58 | 62 | 7,446 |
| The strongest rule | 285 | 780 | 832 |
| Up to 250 ms, and a twelfth | 62 | 463 | 401 |
| **Up to 250 ms, and more for each clear trip** | **60** | **319** | **543** |

## What it costs

After an overload, a spacing of 500 ms takes about six trips, or 2 s, to go. A new connection starts with none. If the route to a busy door gets longer for good,
its clients take that for a queue during their next 32 trips. The Python and TypeScript clients are not paced.

## Through faults

`gateways-lost` ran once at ef224a9, on 34 VMs with 40,000 connections and 500,000 events/s. Every event was confirmed and no lease was lost. With 11 of 15 gateways dead, the fleet was back at its full rate after 4 s,
and then had a p99 of about 550 ms. The last such run, [with real processes](fleet-on-separate-machines.md), had left the hot shard 41 s behind. This time its longest wait was 3.3 s. The two runs differ in more than pacing.
