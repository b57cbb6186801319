# Datagrams between machines

## The question

Appends as datagrams have run only on loopback. There no queue drops a packet, the MTU is 64 KiB, and most of the lab's workers share a socket. The format is about to become final.

**Does the protocol hold with real processes on a real network, with an MTU of 1,500, when gateways are killed and cut off? And is it then quicker than 038032ff?**

A quarter of Harborline answers that: 10,000 processes on eight VMs, four gateways and three servers. A gateway then has as many workers as in [the earlier runs](fleet-on-separate-machines.md).

## The answer

`bench/fleet` with TLS, 500,000 shards and 121,000 events/s. The VMs' traffic goes through tunnels, with a round trip of 2 ms or more. Their hosts took up to a third of their time. Each column is one run of 60 s, on the same VMs.

| | 038032ff | 0deeae22 |
| --- | --- | --- |
| Wrong numbers, failed appends, lost leases | 0 of 7.26 million | 0 of 7.26 million |
| The first 14 s: each second's p50 | 14 to 19 ms | 12 to 19 ms |
| And its p99 | 41 to 167 ms, median 61 | 32 to 61 ms, median 41 |
| Cores of a gateway's process, and of its VM | 0.62, 1.84 | 0.37, 1.42 |
| Cores of the three servers' processes | 2.96 | 2.51 |
| A worker's CPU for an event | 215 µs | 215 µs |
| Longest wait: a gateway is killed | 612 ms | 249 ms |
| It is paused | 1,363 ms | 1,061 ms |
| It is cut off | 1,433 ms | 827 ms |
| Dials in all | 13,854 | **29,513** |

**The protocol holds.** No gateway's socket dropped a datagram. The tunnels and the hosts set the waits, so this says nothing about a p99 of 10 ms.

It also showed what loopback cannot. When the killed gateway came back, there were nearly as many dials as clients, and not a quarter as many. A door that a client has not timed may be the nearest, and at a round trip of over 1 ms that made all the others count as far.
