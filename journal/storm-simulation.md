# Simulating an overload that feeds itself

## The problem

With all nodes on one core, 12,000 workers of release 0.6.0 could collapse with no fault. A late answer starts probes, copies and dials, and those make answers later. No test
reached that. The simulation of whole nodes has a few workers and free CPU, and does not replay. A real run takes a minute and four cores, and two runs differ widely.
The client's sending is to be rebuilt, and that work needs a test which shows the collapse first.

## The options

| Option | Verdict |
| --- | --- |
| Give `nodesim` thousands of clients | Not tried. Its goroutines run in any order, and virtual time stands still while they work, so CPU cannot be charged |
| Grow `holder/crowd_test.go`, which has real clients behind one queue | It has no door, leader or dial, and those are half of the loop |
| Copy the decisions of the shells into a model | A copy would not follow the rebuild |
| **Run the real cores in one loop, and model only goroutines and sockets** | Chosen, as `internal/testing/stormsim` |

The real parts are `holder.Core`, `driver.Doors`, `dial.Finder`, the whole `Bundler`, the door's queues of renewals and commands, `HandshakePace`, `lanes`, `consensus.Core` with its log and
`health`, and `state.Machine`. For that, the choice of doors was taken out of the driver, a `Finder` can be seeded, and the bundler and the upstream each got one hook. No behaviour changed.

Each model is a file `model_*.go`, whose first comment says what it leaves out. A new client's first dials were once copied there, and are
[now pure](asking-before-the-key.md).

## The costs

They come from three sources: earlier profiles of the hot path and of handshakes, and a new `perf` profile of 8,000 calm workers with all nodes on one core. A call costs up to twice as much
in that last one, where the caches are cold, as in a large batch. The simulation has one figure for each.

| µs | Measured | Used |
| --- | --- | --- |
| A read and a write on a client's TLS connection | 34 to 43 | 50, fitted |
| A datagram in and out | 13 to 35 | 16 |
| A request in a door, besides its packets | 34 when cold | 15, fitted |
| A handshake | 585 to 621 | 620 |
| Accepting, greeting and closing a connection | About 600 with its path and session | 300, and 80 for a path |
| A renewal in each server, and more in the leader | 6 and 7 | 6 and 7 |
| A write and a read between nodes | 27 and 14 | 25 each |
| An event in a large batch, in all nodes | 3.9 | About 3.5 |
| A write of the log, a switch of process | | 250 and 50, fitted |
| A sync, and a burst of the collector, on average | | 8 ms and 25 ms, fitted |

The fit had about six trials, which looked at the calm waits, at the two cliffs in the first table below, and at a gateway's death. So those are no predictions. The silent gateway, the cold start and
the ranking of the rules were not fitted. One cost was changed after a look at the jump in rate: a TLS record went from 4 µs to 1, and the socket calls took the difference.

**Our first costs were those of large batches, with a quick disk and no collector.** With them 24,000 workers were calm, which is twice the real cliff. Cold caches explain most of that. The tail
explains the rest, since one wait of over 150 ms makes every renewal under way start probes: without slow syncs and the collector's bursts, 18,000 workers are calm again, and 21,000 are not.

## Beside real runs

The real runs are single ones of 0.6.0 with TLS, on a shared VM. The simulation ran the same client at full size, with two to four seeds. The prototype is a trial of three rules:

- **udp:** renewals go as datagrams on a schedule, and a late one starts no probe or dial.
- **quiet:** all questions about late answers share an allowance of four, which only prompt answers refill.
- **lazy:** a client dials no standby, and replaces a lost connection at leisure.

All nodes share one core, and six workers offer one event a second. The cells are confirmed events a second.

| Workers | Offered | 0.6.0, real | Simulated | Prototype, real | Simulated |
| --- | --- | --- | --- | --- | --- |
| 6,000 | 1,000 | 996 | 998 to 1,000 | | |
| 12,000 | 2,000 | 451, and 1,993 on another day | 1,948 to 1,998 | 1,993 | 1,997 |
| 15,000 | 2,500 | | 1,613 to 2,498 | | |
| 18,000 | 3,000 | 246 | 817 to 2,067 | 2,992 | 2,994 |
| 24,000 | 4,000 | 490 | 570 to 686 | 3,370 and 3,971 | 3,988 to 3,993 |
| 32,000, with no handover for slowness | 5,333 | | | 5,227 | 5,300 to 5,321 |
| 48,000, likewise | 8,000 | | | 517 | 4,066 to 4,739 |

| 4,000 workers offer, in thousands | 40 | 80 | 160 | 320 | 640 |
| --- | --- | --- | --- | --- | --- |
| 0.6.0, real | 8 | 42 | 109 | 140 | 165 |
| Simulated | 38 | 74 to 78 | 72 to 110 | 173 to 184 | 199 to 203 |
| Prototype, real | 38 | 77 | 147 | 250 | 255 |
| Simulated | 39 | 77 | 141 to 146 | 198 | 246 |

| | Real | Simulated |
| --- | --- | --- |
| A silent gateway: dials, and the longest wait | 1,525 to 1,549, and 0.72 to 0.86 s | 1,479 to 1,533, and 0.46 to 0.52 s |
| The same with the prototype | 16 to 18, and 0.51 to 0.61 s | 6 to 12, and 0.54 to 0.59 s |
| 11,200 workers start at once, on the three cores that the real nodes used | 27 s, and 152,000 dials | 28 to 36 s, and 139,000 to 181,000 |
| A gateway dies under 10,000 workers: dials, and the p99 | 9,800 to 17,300, and 2.9 to 9.7 s | 12,900 to 14,100, and 1.2 to 1.9 s |

This is the p99 in seconds through a gateway's death, with each set of rules. The simulated ones are medians.

| Rules | Real, 10,000 workers | Simulated, 10,000 | Simulated, 15,000 |
| --- | --- | --- | --- |
| All three | 1.0 | 0.2 | 0.4 |
| udp, lazy | 1.7 | 0.3 | 0.4 |
| quiet, lazy | 4.9 | 0.3 | 1.0 |
| lazy | 8.2 | 0.2 | 3.2 |
| udp, quiet | 9.7 | 0.4 | 1.2 |
| udp | 9.7 | 0.6 | 4.1 |
| quiet | 9.7 | 1.2 | 5.9 |
| None | 6.9 | 1.8 | 9.1 |

At 15,000, which we chose afterward as being about as near to the simulation's cliff, the best three are the real ones. Dials rank as in the real runs, too: about a sixth as many with `lazy`.

### The gaps

- **The cliff of 0.6.0 lies at about 15,000 workers, and not 12,000.** Calm waits are half the real ones. `-slowdown 1.3` brings the cliff to 12,000.
- **The simulation is kinder to single rules.** In the real runs none helped alone, and here each does.
- **A collapse is less deep,** above all the prototype's at 48,000, where real clients dialled 71,000 times and simulated ones hardly at all.
- **A client's CPU is free.** The real fleet filled its cores in every collapse, which made its timers late and capped its packets. So a jump from nothing to 250,000 events/s is worse here: real
  workers of 0.6.0 caught up after 9 s, and simulated ones confirm a quarter after 15 s. A fleet on its own machines is probably nearer to the simulation.
- **A TLS packet always has its cold cost,** so a busy fleet without UDP needs more cores here than it should.
- There are no storage nodes, readers, zones, lossy links, restarts, pools or relayed renewals. Each worker has one shard. So `surge`, `zone-returns` and `thousand-nodes` are still driftlab's to judge.
- **No overload has cost a healthy lease here,** so the leases that `thousand-nodes` loses are not explained.

## What it shows of the causes

Each row changes one thing in the client of 0.6.0, in a scratch copy. A gateway dies, and the cells are the share of events that is confirmed, over four seeds at a scale of 4.

| Change | 15,000 workers | 24,000 |
| --- | --- | --- |
| None | 40 to 45% | 13 to 15% |
| No handover for slowness | The same | The same |
| A door never says that its leader is late | 42 to 50% | 13 to 17% |
| A door reads its links before its clients | 45 to 66% | 11 to 21% |
| Probes on connections cost nothing | 43 to 59% | 16 to 35% |
| No copies of renewals while there is a connection | 55 to 66% | 26 to 35% |
| Connections cost nothing to make | 99% | 13 to 17% |
| Neither probes nor connections cost anything | 100% | 27 to 40% |
| The prototype's three rules | 100% | 100% |
| The gateways get a second core, and leave the first to the servers | 99% | 97 to 99% |

1. **Dials make the collapse after a fault, and renewals make the one without.** No cheaper handshake or probe cures the second. Copies of renewals are its largest single part that we tried, probably since they reach every server.
2. **Changes in the door alone gain little.** The clients must send less.
3. **A jump in rate is a third loop, which the prototype does not cure.** A client begins with the whole credit and a flight of 64 KiB, so 4,000 of them can put five seconds of work into the doors'
   sockets before the first answer. Probes and renewals wait behind that, and every move sends it again. The table has 750,000 events/s, which is three times capacity, over 20 s and at a scale of 8.

   | Client | Confirmed a second | Suspensions | A dead worker's shards |
   | --- | --- | --- | --- |
   | 0.6.0 | 37,000 | 4,300 to 5,000 | Do not move |
   | With only one packet unanswered | 29,000 | 5,600 to 9,300 | Do not move |
   | With a credit of 1 KiB, from its first packet on | 130,000 | 0 to 1,100 | 16.5 s, or later |
   | The prototype | 79,000 | 4,800 to 6,500 | Do not move |
   | The prototype, with only one packet unanswered | 118,000 | 750 to 6,000 | Do not all move |
   | The prototype, with a credit of 4 KiB | 217,000 | 0 | 12.1 to 12.9 s |
   | **The prototype, with a credit of 1 KiB** | **234,000** | **0** | 12.5 to 13.3 s |

   We had expected one packet at a time to be enough. But the packet then holds the whole backlog, so the bound must be in bytes. A fixed credit would starve a hot shard, so the door must raise it.
4. **Beyond 32,000 workers the renewals alone are too many.** The prototype collapses at 40,000 with no dial at all. With leases of 20 s it carries 48,000, with a p99 of 0.6 s. Only fewer renewals or fewer workers help.
5. **A collapse suspends leases, and ends none.** We infer that the grace period is why, since it stops service time once nine in ten sessions are overdue. That would also be why a dead worker's shards do not move: in ten
   minutes at three times capacity they took 38 s.
6. **Asking what is revoked now costs a cold start more.** Since a client waits for the answers, 11,200 workers take 52 to 71 s in place of 29 to 31, and 40,000 on eight cores take 63 to 69 s in place of 21 to 24. Its
   pauses grow with the wait, so the last workers come while the doors are idle. A real run with 16,000 clients showed the same direction, with 103 s against 84.

So the rebuild should first take renewals off the connection and stop dialling in a crowd, and in the same step begin each client with a small credit. Admission of new workers and a start with one handshake come next.

## In CI

A run at full size takes about a third of a second for each simulated one with 10,000 workers, and its profile is flat. So `Scale` lets one worker stand for several: its packets
cost that many times more, and queues and the door's count of clients follow. At scales of 4 and 8 the cliffs stay about where they were, and a gateway's death is somewhat harsher. Confirm a result that matters with `-scale 1`.

The tests take 22 s of one core. Seven are expected failures whose assertions are the targets, and most stop as soon as they have missed. With the prototype and a credit of 4 KiB, two of the seven meet theirs. All tests gave the same
verdicts with 13 seeds.

The checker compares each answer with the bytes that apply counted. We planted four bugs. It found an early expiry, repeats that were stored again, and wrong numbers in acks. It missed a fence that was taken out, since no run has a late
append with a fresh number. That remains for `nodesim` to find.
