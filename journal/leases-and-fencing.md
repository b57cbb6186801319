# Classic leases, fencing and failover

## Problem

Harborline's workers held shards by wall-clock leases and numbered events by timestamps. We needed to
know which known designs stay correct when clocks disagree and processes pause, and which still work
at 40,000 workers and 2 million shards.

This is a digest of the reading done before the design. "Opened" means that the source was read then,
mostly in excerpts, and "recalled" that it was not. Their figures are the authors' own and are not comparable.

## Leases

| System | What we took | The trap | Figures | Source |
| --- | --- | --- | --- | --- |
| Gray and Cheriton | Durations are enough; clocks need not agree. | A slow holder or a fast server. A restarted server must wait out the longest lease. | 10 s terms suffice | recalled |
| Chubby | One session covers all locks. In jeopardy, work stops but ownership stays: our "suspended". | Overload starves keep-alives. | Lease 12–60 s, grace 45 s, 90,000 clients | opened: third-party notes on the OSDI 2006 paper |
| Centrifuge | A manager assigns ranges: our pools. | Grant and recall messages cross. | Holder 60 s, manager 65 s | opened: NSDI 2010 abstract; details recalled |
| ZooKeeper | Expiry goes through the log. | Pings do not, and cut-off clients learn late. | Timeout of 2–20 ticks | opened: Programmer's Guide; rest recalled |
| etcd | | Promotion restarts every timer, so elections keep dead leases alive. A leader renews without asking a quorum. | 1,000 revokes/s: 33 minutes for 2 million | opened: server v3.7.5 source |
| CockroachDB | One epoch covers many leases. | A holder that heartbeats but is useless: our deaf session. | Partitions heal within 20 s | opened: v25.2 docs, issue 80713; figures second-hand |
| LeaseGuard | Only committing extends authority. | It covers leaders, not workers. | | opened: arXiv 2512.15659 |

## Fencing and numbering

| System | What we took | The trap | Source |
| --- | --- | --- | --- |
| Kleppmann | Storage checks a growing token. | "Highest seen" admits the old holder until the new one writes. We compare with the current grant. | opened: "How to do distributed locking" |
| Kafka | An epoch and a producer's sequence. | Retention erases fences, and an epoch bump defeats deduplication. Our tokens and ranges outlive the events. | opened: KIP-360, librdkafka PR 4972 |
| BookKeeper | Fence, then read the tail. | Unfenced recovery reads lost data. Our grant carries the tail. | opened: issue 2614 |
| Pulsar | Acquire can fail or wait. | Ownership follows the connection. | opened: issue 15528 |
| CORFU, LogDevice | Counting is cheap. | Numbering before writing, or by epoch, leaves holes. | recalled |
| S2 | A token and an expected number on an atomic batch. | Appends with no token bypass the fence. | opened: s2.dev/docs |
| JetStream | Expected-sequence appends. | Lazy sync and timed deduplication, both 2 minutes by default. | opened: Jepsen's analysis of NATS 2.12.1, nats-server PR 6486 |

## Failover

| A new leader could | Cost at 2 million shards |
| --- | --- |
| Forget the leases, wait out the longest, and grant all again | No grants for the longest lease in use (11.25 s here; up to 66 minutes), and then 2 million. Granting those takes the state machine about 0.45 s in 800 log entries, on a shared machine. The wait is the real cost: every holder is suspended after at most 9 s, and every token changes. This row is arithmetic plus that one measurement; the variant was not built. |
| Restart every timer, as etcd does | No grants, but a leader that changes every 5 s never frees a dead worker's shards. |
| **Keep leases, renewals and time in the log** | Chosen. No grants and no wait. The price is 12,000 renewals/s through the log, in batches. |

Our own runs of etcd, three servers on one machine, showed why holders need suspension and a client that
leaves a silent server. With the leader stopped for 8 s, 2,700–2,963 of 10,000 kept-alive 10 s leases were
gone at the server, and stock clients gave up 3,432–3,499. Attaching 2 million keys to leases took 21 s.

## Clocks

chrony slews by up to 8.3% by default, and Linux permits about 10% (opened: chrony.conf(5), adjtimex(2)). So a
bound of 0.1% is not honest, and ours is ±10%. `CLOCK_BOOTTIME` counts a suspend and `CLOCK_MONOTONIC` does not
(opened: clock_gettime(2)). Holders use the first, since they must not undercount, and servers the second.
Across a VM pause a guest's clock may stand still (opened: cloud-hypervisor PRs 1369, 8256, 8343). No bound
covers that, so the promises about stored data rest on tokens alone.
