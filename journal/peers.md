# Comparing with peers

## Problem

"Ten times any peer" means something only if the peers do the same job, tuned, under the same driver. [bench/peers](../bench/peers/README.md) is that comparison.
Its published figures were four releases old. They came from runs of 3 s on a few shared connections, with no TLS, no fault, and no PostgreSQL, which is what most users would try first.

## The method of 0.7.0

| Question | Chosen | Other options |
| --- | --- | --- |
| How many workers? | 4,000 at every rate, on one cluster | A worker for each 12.5 events/s is Harborline's shape. But the driver's 20,000 open files end that at 75,000 events/s, and each rate needs a new cluster. The price is that a worker sends 80 events/s on average at Driftproof's highest rate, and 4 at PostgreSQL's |
| How is the highest rate found? | Short runs climb, and runs of 30 s come down. A run ends once 1% of all its events are late | Short runs alone flatter: etcd passed 6,300 for 3 s in both trials, and only 4,000 for 30 s |
| A peak in a closed loop | Removed | Its waits were those of its own queue, and no target names it |
| At what rate is the leader killed? | 5,000 events/s for all | Each system's own highest rate would compare different loads |
| Who promotes a PostgreSQL standby? | The driver, at once | Patroni would mostly measure its own timers. It was not run |
| What is read back? | 200 shards, and the count of all events | Reading all of Driftproof's 38 million events would lengthen each trial |

## Results

A VM with 32 cores (AMD EPYC), whose disk syncs in 0.2 to 0.4 ms. The systems took turns, at the product of commit c371a27a, except for the first trial of NATS and of etcd, which came 45 minutes earlier.
[peers.jsonl](measurements/peers.jsonl) has the trials, and `bench/peers/run.sh chart` draws [the manual's chart](../docs/reference/comparison.md#timed) from it. Every trial that ended passed its checks.

| | The highest rate | Its p99, ms | The next rate's p99 when its run ended | p99 at 5,000/s | Longest wait through the kill, ms |
| --- | --- | --- | --- | --- | --- |
| Driftproof | 320,000 three times | 9.8, 7.4, 9.98 | 12.5, 10.02, 10.4 | 3.8, 4.3, 4.0 | 154, 145, 152 |
| PostgreSQL | 16,000 three times | 8.7, 8.6, 7.4 | 17.2, 10.5, 12.1 | 5.5, 4.4, 4.4 | 3,297, 2,813, 3,413 |
| NATS | 5,000 three times | 8.4, 6.8, 7.2 | 16.6, 12.9, 12.1, in short runs | 57 with 2.8 cores stolen, 6.2, 9.2 | 6,425, 7,243. Time ran out before the third kill and its checks |
| etcd | 4,000 twice | 7.6, 7.8 | 12.5, 12.6 | 17.6, 10.2 | 1,313, 1,323 |

**Both targets are met with a connection for each worker:** 20 times the best peer's rate, or at least 16 times given the ladder's steps, and an eighth of the best wait.
At 320,000 events/s the servers took 8 cores and the driver 13. Driftproof's three trials repeated 17, 8 and 0 runs for stolen cores, and the peers' none. One repeat decided a result: the first trial's
first full run at 320,000 had 10.5 ms with 1.4 cores stolen. Without the rule, that trial would have gone down to 250,000.

These are single trials, with full runs of only 5 s:

| Variant | Highest rate | The servers' µs an event | Longest wait, ms |
| --- | --- | --- | --- |
| PostgreSQL, as above | 12,500 | 519 | 2,671 |
| Behind four PgBouncers, with 32 connections to the server | 10,000 | 615 | 1,249 |
| NATS with 3 streams and not 12 | 4,000 | 1,027 | 8,419 |
| NATS, 12 shared connections | 12,500, though 25,000 passed for 2 s | 532 | 5,409 |
| PostgreSQL, 32 shared connections | **160,000** | 57 | 362 |
| Driftproof, 16 shared connections | **630,000**, with 2.2 cores stolen at 800,000 | 13 | 140 |

**With shared connections the target for the rate is missed,** at 3.9 times. A batch spreads the cost of a statement and its commit over many rows, so what Driftproof adds
is mostly that its doors make the batches which many small workers cannot. The same table shows that PostgreSQL's promotion takes about 0.3 s. The rest of its 3 s is probably 4,000 processes ending and starting, on one machine.

## What went wrong

- **The first two trials met a busy host,** which took up to 15 cores. Driftproof then passed no full run at any rate down to 1,000, and waited 268 ms through the kill. Eight PgBouncers came down to 2,000
  events/s, and waited 4.3 s. So a run that misses while cores are stolen is now made again. We had guessed that steal is independent of the load, but it seems to rise when the VM is nearly full, and so the rule spent 16 repeats on a rate that was out of reach.
- **A fixed timeout of 250 ms kept etcd overloaded** for over a minute after the kill, on three busy cores. The timeouts now grow, and its clients connect to all members beforehand.
- **etcd with a heartbeat of 10 ms and an election timeout of 100 ms** was tried only on three cores of a very busy machine, with 100 workers. It waited 1,194, 874 and 930 ms, beside Driftproof's 597, 964 and 575. That says
  little, and on a quiet machine such timers may well come within twice Driftproof's wait.
- Not tried: PostgreSQL's `commit_delay`, more than 12 streams in NATS, and a paused leader.

## Earlier comparisons

These used an earlier driver, without TLS. [figures-before-version-5](measurements/figures-before-version-5.md#beside-nats-and-etcd) has its last results.

### The first survey, before Driftproof existed

Three servers and the driver shared 14 vCPUs of an AMD EPYC KVM guest and one ext4 virtual disk, with other jobs on
the machine's other cores. The workload was today's, but with random bytes, 256 connections, `GOGC=200`, and 10 s runs
on one cluster. Ranges cover three runs. Cores and memory are summed over the servers.

| Peer | Peak events/s | Its p99, ms | Cores | GB | Events/s with p99 <= 10 ms, three times running |
| --- | --- | --- | --- | --- | --- |
| etcd, one event a transaction | 22.8-25.2k | 184-218 | 8.9-9.2 | 4.5-5.4 | none; 2,450 passed 1 of 2 |
| etcd, batched | 39.7-43.5k | 409-471 | 7.0-7.2 | 4.7-6.1 | none; 1,700 passed 2 of 3 |
| NATS, 1 stream | 51-60k | 1557-1787 | 3.3-3.4 | 3.7-4.0 | 2,100 |
| NATS, 12 streams | 196-213k | 1631-2320 | 12.3-12.6 | 6.8-8.3 | 5,600 |
| NATS, 12 streams, one for the hot shard | **206-231k** | 1061-1547 | 12.5-12.7 | 7.1-9.4 | not run |
| NATS, 12 streams, fast ingest (one run) | 176k | 789 | 11.5 | 6.5 | not run |
| NATS, 12 streams, plain publishes (one run) | 5.6k | 1852 | 4.1 | 5.0 | not run |
| *No fsync:* NATS, 1 stream | 63-71k | 1301-1592 | 3.6-3.8 | 4.5-5.1 | 12,250 |
| *No fsync:* NATS, 12 streams | 186-204k | 2656-3039 | 11.7-11.8 | 6.5-7.7 | 22,750 |
| *No fsync:* the same, one for the hot shard | 223-249k | 1079-1173 | 11.9-12.4 | 6.8-9.6 | not run |
| *No consensus:* Valkey 9.1.0, `WAITAOF 1 1` | 103-120k | 968-1149 | 1.8-2.0 | 8.9-10.3 | 10,000 |

The last column moved in steps of 30%, and is on the low side. NATS allows one fenced publish in flight for a subject,
so the hot shard caps plain publishes. Its fast ingest is not atomic, so the fence is weaker. With 12 streams it nearly
filled the 14 CPUs. Neither Debian nor conda-forge had a Kafka or Redpanda server. Counts matched, and a stale token
was refused, on every cluster. Adding 4 KiB to a file and syncing it took 0.36 ms at the median.

Leader faults, at 500 events/s with default election timers and 250 ms client timeouts, three runs each:

| | SIGKILL | SIGSTOP for 8 s |
| --- | --- | --- |
| etcd: longest gap in acknowledgements | 1.36-1.81 s | 1.09-1.36 s |
| NATS, 1 stream: longest gap | 4.77-6.36 s | 4.20-7.11 s |
| etcd: of 10,000 kept-alive 10 s leases, gone at the server | 0 | 2,700-2,963 |

That loss is near the third of the clients that would be talking to the stopped member. etcd also granted 29.3-30.9k
leases/s, took 75-84k keepalives/s, and needed 21 s to attach 2 million keys to 40,000 leases.
`bench/peers` repeats neither the faults nor the lease figures, and leaves out Valkey, which has no consensus and was not
the fastest.

### What changed for the comparison

**256 connections were unfair to the peers.** The survey never tried fewer, which makes each batch larger. These are
single 2 s runs on a shared machine, with a load average of 100 to 180 on 32 cores, so they are only a hint:

| | NATS, 12 connections | 45 | 177 | etcd, 4 | 16 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| Peak events/s | 209k | 145k | 115k | 43k | 12k | 25k |
| p99 in ms at 30,000/s (NATS) or 10,000/s (etcd) | 24 | 42 | 72 | 26 | 357 | 55 |

So every system gets a small and a larger count, on fresh clusters, and keeps its best at each rate.

**The driver.** The survey's had one generator, which woke a connection's goroutine for each event and kept every
wait in a slice. That cannot offer millions a second.

| Option | Why not |
| --- | --- |
| One generator that hands events to senders | A hand-off and a wake-up for each connection at each pass, on top of one thread's limit. |
| A generator for each connection, with its own distribution | In a closed loop the fast connections run ahead, and a slow hot shard loses its 10%. |
| A precomputed ring of shards | It repeats, and so never touches many of the cold shards. |
| **Each generator draws the whole sequence, and keeps its own events** | Chosen. Drawing was 6% of the driver's CPU with 16 generators. |

A profile at Driftproof's peak on that shared machine showed no allocation, and about 3.5 µs of CPU an event. The
client's `TrySend` and its handling of acknowledgements took the most, and making payloads under a tenth.

**The stale token.** Driftproof's client refuses an append by itself once it knows of a revoke, which would test
nothing. So the check holds back that client's reads until the append is on its way.

### Three runs of commit 9e9fbc5

On a separate 32-vCPU VM that ran nothing else, though its host had other guests.
[figures-of-version-1](measurements/figures-of-version-1.md#beside-nats-jetstream-and-etcd) has the command. These are all the runs that were made. Each took
about 180 s, and in each all three systems stored what they acknowledged and refused a stale token.

The vCPUs waited 94 s in all for the host. This is the worst run:

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 7201, 32 cores (AMD EPYC), sync 0.39 ms
offered/s      driftproof  nats       etcd
3000           3.06@16     4.96@12    5.26@8
10000          7.63@16     8.51@12    7.22@8
30000          9.02@16     19.33@12   47.10@8
100000         12.22@16    50.30@12   behind
250000         13.57@16    95.74@12   -
500000         12.13@16    behind     -
750000         14.30@16    -          -
1000000        13.76@16    -          -
1500000        70.14@16    -          -
2000000        755.71@16   -          -
2500000        behind      -          -
p99<=10 up to  30000       10000      10000
peak/s         1242824@16  270836@12  49962@8
 its p99       111         1130       241
 server cores  11.3        15.8       3.8
 server GiB    3.4         10.7       7.7
 driver cores  4.9         1.4        0.6
```

They waited 18 s:

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 7202, 32 cores (AMD EPYC), sync 0.26 ms
offered/s      driftproof  nats       etcd
3000           2.74@16     4.70@12    7.17@8
10000          3.12@16     7.95@12    10.27@8
30000          3.54@16     17.98@12   18.94@8
100000         5.15@16     33.41@12   behind
250000         9.41@16     79.36@12   -
500000         8.67@16     behind     -
750000         7.87@16     -          -
1000000        9.50@16     -          -
1500000        25.98@16    -          -
2000000        173.57@16   -          -
2500000        2596.86@16  -          -
p99<=10 up to  1000000     10000      3000
peak/s         2384204@16  323438@12  54881@8
 its p99       50          731        236
 server cores  17.7        16.8       3.8
 server GiB    3.3         10.3       7.1
 driver cores  7.9         1.5        0.6
```

They waited 6.5 s:

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 7203, 32 cores (AMD EPYC), sync 0.25 ms
offered/s      driftproof  nats       etcd
3000           2.81@16     4.74@12    6.50@8
10000          3.33@16     6.99@12    9.06@8
30000          3.70@16     15.01@12   27.01@8
100000         5.95@16     38.14@12   behind
250000         12.10@16    76.03@12   -
500000         8.96@16     behind     -
750000         8.80@16     -          -
1000000        10.37@16    -          -
1500000        28.42@16    -          -
2000000        157.70@16   -          -
2500000        860.16@16   -          -
p99<=10 up to  750000      10000      10000
peak/s         2395294@16  294631@12  48489@8
 its p99       74          977        282
 server cores  16.4        15.6       4.3
 server GiB    3.3         10.8       7.1
 driver cores  7.7         1.4        0.6
```

**The target of ten times the best peer's peak, at a p99 of 10 ms, is missed:** 0.11, 3.1 and 2.5 times.

- From 250,000 to 1 million events/s the p99 is nearly flat, at 8 to 14 ms. So a few milliseconds move the rate that passes
  from 1 million to 30,000.
- The target needs 2.7 to 3.2 million/s, which is above the peak itself. At 2.4 million/s the servers took 16 to 18 cores and
  the driver 8 to 9, of 32. No profile was taken in these runs.
- The driver is part of the tail. Its send lag at 1 million/s had a p99 of 2.6 to 3.8 ms. That includes any time in which
  a connection would take no more.
- The first run's peak is below the 1.5 million/s that its ladder carried. The peak comes last, straight after an overload.
  Whether that or the host held it down is not known.
- The peers ran with their smaller connection count only, which was NATS's best in the trials above.

### Three runs of commit aa71759

The same method, after the work in [tail-latency](measurements/tail-latency.md). The host was much busier than before: the vCPUs waited 123 s for it in the first run.

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 8401, 32 cores (AMD EPYC), sync 0.23 ms
offered/s      driftproof  nats        etcd
3000           2.97@16     4.58@12     5.84@8
10000          2.98@16     9.98@12     14.98@8
30000          3.35@16     19.78@12    157.18@8
100000         3.98@16     62.46@12    behind
250000         6.05@16     1114.11@12  -
500000         4.82@16     behind      -
750000         4.56@16     -           -
1000000        5.33@16     -           -
1500000        7.50@16     -           -
2000000        20.74@16    -           -
2500000        behind      -           -
p99<=10 up to  1500000     10000       3000
peak/s         2620789@16  232986@12   39638@8
 its p99       45          821         318
 server cores  17.8        14.4        3.8
 server GiB    3.4         9.9         7.3
 driver cores  8.2         1.4         0.7
```

They waited 570 s. This is the worst run, and the one in the chart:

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 8402, 32 cores (AMD EPYC), sync 0.25 ms
offered/s      driftproof  nats       etcd
3000           5.68@16     52.99@12   13.73@8
10000          3.56@16     31.87@12   33.41@8
30000          6.66@16     488.45@12  1204.22@8
100000         4.46@16     573.44@12  behind
250000         7.10@16     behind     -
500000         7.76@16     -          -
750000         10.56@16    -          -
1000000        20.80@16    -          -
1500000        68.10@16    -          -
2000000        283.65@16   -          -
2500000        behind      -          -
p99<=10 up to  500000      0          0
peak/s         1096925@16  149375@12  26388@8
 its p99       108         1364       447
 server cores  7.9         9.8        3.7
 server GiB    3.5         8.1        6.7
 driver cores  4.7         1.2        0.6
```

They waited 217 s:

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 8403, 32 cores (AMD EPYC), sync 0.42 ms
offered/s      driftproof  nats       etcd
3000           8.45@16     5.39@12    35.20@8
10000          6.72@16     6.69@12    66.05@8
30000          9.41@16     21.82@12   1155.07@8
100000         11.10@16    32.38@12   behind
250000         7.74@16     103.17@12  -
500000         7.18@16     behind     -
750000         9.44@16     -          -
1000000        9.50@16     -          -
1500000        30.34@16    -          -
2000000        130.05@16   -          -
2500000        2392.06@16  -          -
3000000        behind      -          -
p99<=10 up to  1000000     10000      0
peak/s         1160580@16  270774@12  24820@8
 its p99       105         756        498
 server cores  8.9         16.7       3.2
 server GiB    3.6         11.0       6.4
 driver cores  4.7         1.4        0.6
```

**The target is still missed:** 6.4, 3.3 and 3.7 times. Between these runs, a547760 ran alone, with host waits of 93 to 413 s in 40 s, which is worse still.
It had a p99 of 13, 18 and 288 ms at 500,000/s.

On the quieter machine of tail-latency, Driftproof alone at 8a0b7ff had a p99 of 6.7 ms at 1.5 million/s, 8.4 at 2 million, 11.7 at 2.5 million and 46 at 3 million. It kept up with 3.4 million.

### Three runs of commit 09c54ed

On the VM of the main figures, with no steal time, though its host grew slower from run to run. The last is in the chart.

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 1201, 32 cores (AMD EPYC), sync 0.19 ms
offered/s      driftproof  nats        etcd
3000           1.50@16     2.15@12     2.18@8
10000          1.81@16     3.94@12     3.98@8
30000          1.80@16     8.00@12     9.47@8
100000         2.17@16     23.81@12    882.69@8
250000         2.30@16     31.04@12    behind
500000         2.50@16     1265.66@12  -
1000000        2.58@16     behind      -
1500000        3.28@16     -           -
2000000        3.86@16     -           -
2500000        21.44@16    -           -
3000000        12.45@16    -           -
3500000        15.90@16    -           -
4000000        behind      -           -
p99<=10 up to  2000000     30000       30000
peak/s         3771775@16  410807@12   74386@8
 its p99       57          616         162
 server cores  18.5        18.2        4.7
 server GiB    3.8         13.0        11.2
 driver cores  6.9         1.2         0.5
```

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 1202, 32 cores (AMD EPYC), sync 0.24 ms
offered/s      driftproof  nats       etcd
3000           2.14@16     2.74@12    3.90@8
10000          2.43@16     4.75@12    5.23@8
30000          2.45@16     8.86@12    28.54@8
100000         2.78@16     66.30@12   behind
250000         3.13@16     68.10@12   -
500000         3.47@16     behind     -
1000000        4.13@16     -          -
1500000        5.49@16     -          -
2000000        24.77@16    -          -
2500000        42.88@16    -          -
3000000        109.06@16   -          -
3500000        1409.02@16  -          -
4000000        behind      -          -
p99<=10 up to  1500000     30000      10000
peak/s         2951426@16  328551@12  48270@8
 its p99       59          1006       245
 server cores  17.0        16.2       4.0
 server GiB    3.5         10.7       7.6
 driver cores  6.8         1.5        0.6
```

```
p99 in ms @connections. 2000000 shards, 3 s a run, seed 1203, 32 cores (AMD EPYC), sync 0.21 ms
offered/s      driftproof  nats       etcd
3000           2.09@16     3.27@12    3.73@8
10000          2.36@16     5.71@12    5.18@8
30000          2.49@16     12.64@12   30.66@8
100000         2.73@16     30.85@12   behind
250000         3.37@16     79.62@12   -
500000         3.51@16     behind     -
1000000        4.59@16     -          -
1500000        7.57@16     -          -
2000000        38.14@16    -          -
2500000        163.33@16   -          -
3000000        722.94@16   -          -
3500000        1806.34@16  -          -
4000000        behind      -          -
p99<=10 up to  1500000     10000      10000
peak/s         2438297@16  275664@12  45095@8
 its p99       74          1122       271
 server cores  14.2        16.7       4.1
 server GiB    3.5         10.7       7.3
 driver cores  6.2         1.4        0.6
```

**Still missed:** 4.9, 4.6 and 5.4 times. A quieter host lifts NATS's peak as much as ours, so the ratio hardly moves. A run just before, of nearly the same code, had 2 million against
a peak of 365,000, and our own peak was 4.3 million. [disk-limit](measurements/disk-limit.md#small-events-meet-it-too) has what stands in the way.
