# Figures of version 1

These were the manual's three pages on performance at 59b2783, before storage sets. They describe that release, and each section names the commit that it measured.
The comparison with etcd and NATS has not been run since, so **its ratios say nothing about later code**. [The next entry](figures-after-storage-sets.md) has old against new.

## One machine

This part is about one machine. See also [the comparison with etcd and NATS](#beside-nats-jetstream-and-etcd), which has the chart of p99
against load and the ratio to the first working version, and [separate machines](#performance-on-separate-machines).

### Method

```sh
go run ./cmd/driftlab run scenarios/harborline-shared.toml --report out.json   # --set seed=1201 for another seed
```

One 32-vCPU KVM guest (AMD EPYC, 128 GiB) held the servers, the gateways and the whole fleet. All shared one virtual disk with ext4,
on which a sync took 0.07 to 0.16 ms. The load is open loop, and a wait runs from when the event was due. That includes up to 1 ms
of the generator's own pace. Every event was read back from every server. No run broke a promise or left an event unconfirmed.

**The VM's host matters as much as the code.** When its other guests are busy, the same work takes up to 1.6 times the CPU, and the heavier scenarios then fill the machine.
So there are two sets of figures: commit 09c54ed while the host was mostly **quiet**, and 23dafd4 while it was **busy**. Run in turn on another VM, the later commit
had the lower p99 in `triple` and in `harborline`, three times out of three.

### Waits

Three servers, 40,000 workers, 2 million shards and 500,000 events/s of about 200 bytes, unless the row says otherwise. On the quiet host each figure is the
**worst of three seeds**, 1201 to 1203; the host was getting busy during the third. The busy host has one run, with seed 1401.

| Scenario | Connections | p50 ms | p99 ms | p99.9 ms | Each seed's p99 | Busy: p99 | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `harborline-shared` | 20 | 2.5 | 4.1 | 6.0 | 3.1, 3.0, 4.1 | 6.9 | p99 5, p99.9 15: met when quiet |
| `ten-million` shards | 20 | 2.6 | 4.3 | 7.2 | 3.2, 4.2, 4.3 | 7.7 | p99 10: met |
| `triple`: 1.5 million/s | 20 | 3.8 | 22 | 32 | 6.6, 4.4, 22 | 47 | p99 10: **missed** |
| `large-events`: 1 KB | 20 | 3.9 | 54 | 83 | 36, 35, 54 | 8,716 | p99 10: **missed** |
| `harborline`, with 4 gateways | 40,000 | 27 | 90 | 173 | 32, 45, 90 | 2,744 | p99 10: **missed** |

The leader of `harborline-shared` uses 1.9 to 2.3 cores (2.9 when busy; the target is 3) and at most 1.1 GiB, and an event takes 76 to 82 bytes on disk.

Where the time goes, from profiles of earlier commits:

- **A server's cores** at 500,000/s: merging 0.9, sealing 0.5, the door 0.5, replicating 0.5, switching threads 0.5, the log 0.3, applying 0.3, reads 0.2 and the tail 0.2.
  The leader leaves the merging, the clients and the reads to the followers.
- **`large-events`** has the three servers write 1.65 GB/s to the one disk, which is [about all that it takes](disk-limit.md).
- **`harborline`** fills the machine. Each event is a packet each way, and the kernel's socket calls take 9.5 of the 27 busy cores. The kernel then leaves the other five
  idle while threads wait 4 to 7 ms (p99) for a core, at each of a dozen steps. The hot shard, tails and history reads **miss** their bounds too.

Over ten calm minutes at 500,000 events/s on the busy host (`triple.toml` with `--set`, one run), there was no election and the p99 was 5.8 ms. Two seconds had a p99 of 26 and 29 ms,
which **misses** the target of 25. A server's memory grew by at most 59 MiB, to 933 MiB.

### A process for each worker

[`bench/fleet`](../../bench/fleet/README.md) with 2,000 processes, 27,500 events/s and TLS, in one run of 5 or 6 s each:

| | A worker's µs for an event | Gateways' cores | Servers' cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| Driftproof | 299 | 1.5 | 2.9 | 3.2 | 5.9 |
| A bare relay in plain Go | 481 | 2.7 | 1.7 | 3.2 | 6.2 |
| Workers that append nothing | 140 | | | | |

Three idle servers use 0.1 cores. A shard that gets 50,000 events/s and is 10 s behind catches up in 1.4 s with `Send`, at 8 ms for a commit.
[The journal](../packets.md) has the profiles.

### Failures

One run each, on the busy host. The brackets have the run at 09c54ed, when the host was less busy.

| Scenario | Result | Bounds |
| --- | --- | --- |
| `leader-dies`, 40,000 connections | Longest gap 236 ms, longest wait 900 ms (556). No shard moved | met |
| `leader-slows` | Longest gap 331 ms, longest wait 403 ms | met |
| `service-stalls`: 15 s, twice | Longest wait 16.5 s, nothing granted again | met |
| `paused-holders` | 300,000 shards taken over within 11.6 s; 7,500 late writes refused; healthy p99 31 ms (17) | healthy p99 of 10 ms **missed** |
| `stampede` | 2 million shards granted again within 14.2 s (12.0); healthy shards wait 22 ms (4.0) at the median, and 474 ms at most | median of 5 ms **missed** (met) |
| `rolling-deploy` | Handover within 1.4 s (1.1), longest gap 72 ms | 1 s **missed** |
| `thousand-nodes`, five servers | Takeover within 14.8 s (18.2); 150 (51) healthy leases lost | 13 s and none lost **missed** |
| `bad-clocks`, `bad-disks` | 55,803 late writes refused in the first; longest wait 3.4 s in the second | met |
| `soak`, on seven other VMs: 30 minutes at 200,000/s | 369 million events checked on each server. A node grows by 9 to 48 MiB (bound 200), and by at most 6 goroutines and 18 open files | met |

Killing the leader at 500,000 events/s on 20 connections stops appends for 69 to 114 ms, under the target of 150 (7d29736; `leader-dies` cut to 8 s and its kill, with
shared connections, three seeds).

`thousand-nodes` keeps 27 cores busy before any fault, 16 of them in its 1,000 worker processes. When a gateway dies there is no CPU left for its clients to move with,
so the rate [falls by a third to a half](../swamped-doors.md) for some seconds, and renewals come late.

From a cold start, 2 million shards are held in 2.5 to 7.4 s (11.7 s with 1,000 processes). Ten million take up to 9.5 s and 2.3 GiB a server.

At aa71759, `overload` peaked at 2.5 million events/s. Offered 7.5 million, it confirmed 3.8 million in larger appends, in 1.7 GiB, and recovered.

### Readers

One run each, at aa71759 on a quiet host.

| Scenario | Result | Bounds |
| --- | --- | --- |
| `readers`: 10,000 followers, 1,000 history reads/s and a feed | p99: followers 4.6 ms, history 3.3 ms, the feed 11 ms behind | met |
| Appends meanwhile | p99 4.0 ms, against 3.3 in `no-readers`. A 10 s run at an earlier commit had 5.6 | 25% more: met in the full run, **missed** in the short one |
| `rebuild`, at dea670b: a wiped server under full load | 1.6 GiB in 5.9 s; the worst second's append p99 is 10.4 ms | met |

### Interfaces

`go run ./internal/web/bench -scale 0.5` at 09c54ed, on an idle cluster of three; each cell is the worst of three runs. Waits are medians of one call at a time; for the CLI each is a process
and a session. Rates are for 16 shards at once, one event a call. Go and the CLI pipeline, and the others keep one append in flight on each shard.

| Event | Interface | Append, ms | Read, ms | Appended a second | Read a second |
| --- | --- | --- | --- | --- | --- |
| 200 B | Go | 0.74 | 0.31 | 539,000 | 874,000 |
| 200 B | gRPC | 1.60 | 0.91 | 8,000 | 838,000 |
| 200 B | HTTP/JSON | 1.36 | 0.69 | 10,700 | 708,000 |
| 200 B | CLI | 28 | 22 | 270,000 | 453,000 |
| 1 MiB | Go | 7.5 | 3.1 | 258 | 307 |
| 1 MiB | gRPC | 8.3 | 5.8 | 217 | 252 |
| 1 MiB | HTTP/JSON | 14.3 | 7.8 | 227 | 474 |
| 1 MiB | CLI | 39 | 38 | 209 | 382 |

On a fresh, idle cluster an append takes 0.81 to 0.90 ms. That is 6.4 to 7.1 times one sync and two round trips, which **misses** the target of 2. In a trace, the three
servers' syncs queue at the one disk and take 0.3 to 0.5 ms each, and the rest is four wake-ups of another process.

One worker pipelines 825,000 to 970,000 events/s to one shard, one event an append, which **misses** 1 million. In a profile, the worker's one goroutine is busy for three quarters of the time.

### Sizing

For events of about 200 bytes, from the figures above:

| What | Allow |
| --- | --- |
| A server's cores | 2, and 1 for each 250,000 events/s, of which merging takes half; more for readers. Eight carry 1.5 million/s |
| A server's memory | 1.5 GiB, 0.15 GiB for each million shards, and 1 GiB for when a server catches up |
| A server's disk | 55 bytes for each event kept, 6 GiB for the log and spares, and room for the largest merge |
| Its disk's speed | 340 bytes written for each event. Give it a disk of its own |
| Gateways | None while workers share a few hundred connections. Otherwise one of 6 cores for each 10,000 connections, and one to spare |
| Clients | Let a machine's workers share one `Client`: it is the largest saving there is |

## Beside NATS JetStream and etcd

With a p99 of at most 10 ms, Driftproof carried 4.6 to 5.4 times the *peak* of NATS, the faster peer. The target is ten times, and **it is missed.**
Peak against peak the ratio was about 9, and with both held to a p99 of 10 ms it was 50 or more.

![p99 against load for Driftproof, NATS and etcd, in the slowest of three runs](../peers.svg)

| Events/s | Connections | Seed 1201 | Seed 1202 | Seed 1203 |
| --- | --- | --- | --- | --- |
| **Highest rate with p99 ≤ 10 ms** | | | | |
| Driftproof | 16 | 2,000,000 | 1,500,000 | 1,500,000 |
| NATS 2.15.3, 12 streams | 12 | 30,000 | 30,000 | 10,000 |
| etcd 3.7.4 | 8 | 30,000 | 10,000 | 10,000 |
| **Peak** | | | | |
| Driftproof | 16 | 3,772,000 | 2,951,000 | 2,438,000 |
| NATS | 12 | 411,000 | 329,000 | 276,000 |
| etcd | 8 | 74,000 | 48,000 | 45,000 |
| **Driftproof over NATS's peak** | | | | |
| With p99 ≤ 10 ms (target: 10) | | 4.9 | **4.6** | 5.4 |
| At its own peak | | 9.2 | 9.0 | 8.8 |
| Median sync, ms | | 0.19 | 0.24 | 0.21 |

The VM's host grew busier from run to run, which slowed all three systems alike. The peak is a separate closed-loop measurement, made last.

Ten times would be 2.8 to 4.1 million events/s on a VM that holds all three servers, their disk and the driver. At 3.5 million/s they write 2.2 GB/s, which is
[the disk's limit](disk-limit.md#small-events-meet-it-too), and keep 25 cores busy: 17 in the servers and 8 in the driver.

### Method

One driver gives each system the same fenced 200-byte appends over 2 million shards, on three servers that sync before they
acknowledge. The driver and the servers share a 32-vCPU VM (AMD EPYC) and one ext4 virtual disk, on loopback without TLS.
The VM ran nothing else, but its host had other guests. Each rate runs for 3 s after 3 s of warm-up, which is too short to show slow
background work. Only the rates below were tried. Every system stored what it acknowledged and refused a stale token.

```sh
PEERS_SECONDS=3 bench/peers/run.sh quick --warmup 3s --seed 1201 \
  --rates 3000,10000,30000,100000,250000,500000,1000000,1500000,2000000,2500000,3000000,3500000,4000000
```

The figures are of commit 09c54ed. [bench/peers](../../bench/peers/README.md) has the workload and each
system's tuning, and [the journal](../peers.md) the full tables.

### Beside the `baseline` commit

`harborline-shared` ran for 20 s on that VM while its host was busy, three times for each commit in turn: 500,000 events/s, 20 connections, syncs of
0.10 to 0.19 ms, and no violation. Cells give the median and the range.

| | `baseline` (66848f5) | 23dafd4 | Baseline over 23dafd4 |
| --- | --- | --- | --- |
| p50, ms | 6.3 (5.2 to 6.6) | 3.5 (3.0 to 5.4) | 1.8 |
| p99, ms | 22.2 (16.6 to 23.9) | 8.0 (6.0 to 12.2) | 2.8 |
| p99.9, ms | 30.4 (23.4 to 38.5) | 10.8 (8.4 to 17.2) | 2.8 |
| Leader, cores | 4.2 (3.9 to 4.6) | 2.5 (2.4 to 2.6) | 1.7 |
| All servers, cores | 11.7 (11.6 to 12.1) | 11.6 (11.4 to 11.8) | 1.0 |
| Fleet, cores | 11.2 (11.1 to 11.2) | 5.6 (5.3 to 6.0) | 2.0 |
| Wait for the VM's host, vCPU-seconds in 45 s | 36 (10 to 39) | 26 (4 to 73) | |

These ratios overstate the product's gain: each commit runs its own load generator, and the later is cheaper. On the busy host both commits **miss** the scenario's p99 of 5 ms.
[The journal](../baseline.md) lists every run.

## Performance on separate machines

The figures are from separate VMs whose traffic goes through tunnels, with processors that vary by up to a factor of 2. Each server had a VM of 8 cores, and gateways and
workers had VMs of 4. There was no TLS. The runs are [driftlab's across machines](../../docs/internals/driftlab.md#across-machines), with 40,000 workers and 2 million shards, at `5f52d05`
unless another commit is named. Every event was read back from every server. No run broke a promise or lost a healthy lease.

These VMs differ from a data centre's machines in ways that set most of the figures:

| Measured without Driftproof | Result |
| --- | --- |
| Between the slowest pairs of VMs | 47 MB/s on one connection and 94 on any number. From five senders, one VM took in 430 |
| Twelve paths, each carrying 17 MB/s for 30 s | Eight times, one of them slowed for 0.2 s, with waits of 118 to 139 ms |
| The first touch of memory | 260 to 570 MB/s |
| A sync | 0.1 to 0.4 ms |

### Waits

`triple.toml` at each rate, with a machine's workers sharing a connection. The servers' page caches were filled beforehand, so that their memory had been touched.
The build also logged the time of each step. Each figure is the worst of three seeds.

The **echo** is a bare relay that ran beside the load, over an append's path: to a gateway, to the leader's VM, to a majority and back. It has 200 bytes and no sync.

| Events/s | Servers | Gateways, connections | Timed | p50 | p99 | Each seed's p99 | Echo: p50, p99 | Leader's cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 500,000 | 3 | 6, 30 | 20 s | 12.3 ms | 26 ms | 24, 26, 22 | 8.2, 18.5 ms | 1.8 |
| 500,000 | 5 | 6, 30 | 20 s | 13.3 ms | 29 ms | 29, 29, 27 | 8.3, 17.6 ms | 2.0 |
| 1,500,000 | 3 | 12, 40 | 60 s | 18.4 ms | 98 ms | 62, 56, 98 | 9.0, 25.9 ms | 4.0 |

#### 500,000 events/s

The aim of a p99 within twice the floor is **missed**. With the same run's median echo as the floor, it is up to 3.4 times with three servers and 4.1 with five.
The echo's own p99 is 1.8 to 2.5 times its median. Driftproof adds 3 to 5 ms to the echo's median, and 5 to 14 ms to its p99.

| A bundle's time, three servers | p50 | p99 |
| --- | --- | --- |
| Filling at the gateway, from its first append | 2.5 ms | 5.1 ms |
| To the leader and back | 2.8 ms | 7.1 ms |
| At the leader: a round trip to a follower, the syncs, and applying | 3.7 ms | 9.1 ms |

#### 1.5 million events/s

It is **kept up** for the 60 s of all three runs, each of which left 11 GiB on a server. In those runs the hot shard's 150,000 events/s were split over two shards, since
one with its neighbours needs all that a connection carries here.

The median second has a p99 of 30 to 35 ms. Five to seven seconds in a run pass 100 ms, and the worst reaches 287. Most slow stretches last 0.2 to 0.5 s and lie on one
gateway's link, as the tunnels' own slow spells do. Where all doors were slow, the echo mostly was too. Of the leader's CPU, 30% seals, 23% merges, 12% fills the tail, 11% applies,
9% reads bundles and 5% writes the log.

There is **little to spare**. One run had the single hot shard, 80 connections, untouched memory, and the slowest VM as its leader. It confirmed 1.47 million/s with a p99 of 6.9 s,
and 11,699 events were still waiting 5 s after the end. Bundles spent up to 0.55 s at the leader, and waited longest while it wrote a snapshot.

### A connection for each worker

40,000 connections from 20 VMs, three servers and 500,000 events/s. A gateway's VM is half busy, mostly with its tunnel.

`harborline`, one run of 30 s with 22 gateways and the readers on a VM of their own, **misses** its bounds on waits:

| Figure | Measured | Bound |
| --- | --- | --- |
| Append: p50, p99 | 16.4 ms, 37 ms; the echo had 10.9 and 27 | p99 10 ms |
| History read: p50, p99 | 21 ms, 1.9 s. Each reader has 20 ms for a read, so slower ones queue | p99 20 ms |
| Tail lag, p99; it includes the difference between hosts' clocks | 120 ms | 20 ms |
| All shards held | 5.9 s | 10 s |

`leader-dies`, with 23 gateways, kills the leader for 8 s and cuts off the next one 9 s after the restart. It **meets every bound** in every run. No shard moved.
The runs marked * are of `a30f70d`, with the time of each step logged.

| Seed | From the restart until it has the log | Until it has applied that | Longest gap (bound 500 ms) | Longest wait (bound 1 s) | p99 |
| --- | --- | --- | --- | --- | --- |
| 54 | | | 135 ms | 674 ms | 279 ms |
| 54* | 4.3 s | 9.3 s | 182 ms | 462 ms | 95 ms |
| 11* | 5.2 s | 6.0 s | 145 ms | 617 ms | 228 ms |
| 51* | 5.1 s | 5.9 s | 137 ms | 746 ms | 394 ms |

The restarted server takes about 1 s to start, and gathers the 550 MB that it missed from both other servers, at 160 to 280 MB/s. Until it has them, a second failure
of three servers stops appends. It need not have applied them: if it is elected with much left to apply, it hands over.

### Gateways

At `b58eb23` or its parent, on other VMs of the same kind: three servers, 3 million events/s offered for 10 s, one run each. What is not confirmed waits at the workers.

| Gateways | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Confirmed, in millions a second | 0.56 | 1.31 | 2.29 | 2.43 |

A gateway is held back by its tunnel, at about 150 MB/s in and 180 out, while it uses 0.6 of a core. Gateways send large bundles to every server, so allow each about
120 bytes an event for each server.

From four on the servers are the limit, and **sealing** is their largest cost. They keep 5.8 to 6.5 of 8 cores busy. Of the leader's 4.6 in Driftproof, sealing takes 42%,
filling the tail 16%, reading bundles 11%, merging 10% and applying 8%. Two to five windows wait to be sealed, where six stop the log. Each server also takes in 240 MB/s,
which may be near what its tunnel carries. These runs do not tell the two limits apart.

### Real power cuts

`separate-machines.toml`, one run at `b58eb23`: five servers, 23 gateways, and 1,000 worker processes on 28 VMs, with 40,000 connections and 500,000 events/s for 70 s. A sync took 0.37 ms.

| At | Fault | What follows |
| --- | --- | --- |
| 3 s | 20 processes pause for 20 s | Others take their shards over |
| 8 s | The leader is cut off and loses power, for 10 s | It votes again 4 s after it has started |
| 26 s | Leadership is handed to a chosen server, so that the next fault hits it | |
| 31 s | That leader, a follower, a gateway and a workers' VM are cut off for 8 s | The rate stays above 475,000/s |
| 47 s | Half the workers' VMs lose power, for 22 s | A million shards are taken over, and the backlog goes in at up to 1.05 million/s |

It **meets every bound**. All 35 million events were confirmed, 32,637 stale writes were refused, and appends never stopped for more than 177 ms. A takeover took 10.8 s at the
median, most of which is the lease running out, and 13.0 s at most. Healthy shards waited 25 ms at the median and 255 ms at p99.

The journal has [what these runs found](separate-machines.md), [catching up and the slow seconds](slow-paths.md),
[the ways to replicate](../replaced/leader-bytes.md) and
[compression](../bundle-compression.md).
