# Measuring the next steps: a cheaper fleet, and a baseline

## Problem

`harborline` misses its p99 because the cores are full, and the lab's own fleet takes 12 of the 32. Before the product is changed, the lab had to
take less, and to say whose CPU an event costs. Its gain must not be counted as the product's.

All figures are of the product at 038032ff, with TLS, on ext4, on a VM with 32 cores of an AMD EPYC and nothing else on it. Each is the range of three runs.
Unless a table says otherwise, a run has 8 timed seconds, four gateways, and `harborline` scaled to its number of workers.

## The fleet

A profile of a machine at a tenth of the scale was flat. Sending took 27%, receiving 11%, and Go's scheduler about 12%. The lab's own generator, payloads and sampler took under 10%, and the rest was the client
and TLS on cold memory. So with a real client and a TCP socket for each worker, the lab can save only what the scheduler costs.

| 24,000 workers in 12 machines, past the knee; steal 0 to 4% | Fleet, µs an event | Packets an event | p99 ms |
| --- | --- | --- | --- |
| Two threads, as before | 31.2 to 33.1 | 2.01 to 2.21 | 123 to 205 |
| One thread | 28.1 to 31.5 | 2.02 to 2.29 | 123 to 227 |
| That, and all sockets read in rounds of 500 µs | 28.5 to 31.9 | 2.03 to 2.24 | 138 to 198 |
| That, with rounds of 1 ms | 29.4 to 30.7 | 2.15 to 2.25 | 144 to 168 |
| One thread, with `SCHED_BATCH` | 29.6 to 31.5 | 2.07 to 2.28 | 122 to 208 |
| One thread, on a core of its own | 30.1 to 30.3 | 2.25 to 2.36 | 64 to 109 |

That was the wrong load to choose by: past the knee, every saving is spent on more packets. At the knee the differences are clear.

| 14,000 workers; steal 0 to 4.5% | Fleet, µs an event | p99 ms |
| --- | --- | --- |
| 20 machines with two threads, as before | 52.3 to 53.2 | 8.5 to 16.8 |
| With one thread | 42.4 to 43.9 | 8.5 to 13.0 |
| That, each on one core | 39.1 to 42.2 | 8.4 to 11.0 |
| 7 machines with four threads, as before | 53.3 to 53.5 | 7.7 to 9.1 |
| With one thread, each on one core | 33.3 to 34.2 | **118 to 162** |

One thread is cheapest, but once it is nearly always busy the lab times its own queue. `harborline` has as many workers in a machine as that last row.

**Chosen: as few threads as keep up** (`fleet/threads.go`). A machine looks at its own CPU time ten times a second. We threw away the rounds, which gained nothing and
delay answers, and the fixed cores, whose gain is within the noise at the knee and which would hurt on a shared machine.

| The lab's gain, in turn with the old lab; steal 0 to 1.2% | Fleet's cores before | After | p99 ms before | After |
| --- | --- | --- | --- | --- |
| 14,000 workers in 20 machines | 9.62 to 9.79 | **7.94 to 8.09** | 7.4 to 14.5 | 8.0 to 10.4 |
| 14,000 workers in 7 machines | 9.85 to 10.00 | **8.20 to 8.29** | 6.7 to 9.9 | 7.6 to 13.2 |
| `harborline`, unchanged | 11.64 to 11.98 | **11.13 to 11.21** | 306 to 427 | 311 to 391 |

So the fleet takes 17% less at the knee and 6% less in `harborline`, and **no p99 is better for it.** The best runs at the knee were 0.5 to 1 ms worse, though the generator was no later.
The fleet is still the largest cost. It can become much cheaper only once appends go as datagrams, when a machine can send all of its workers' packets from one socket. That was not built, since nothing could yet use it.

**The packets are still those of separate processes.** Each worker has its own client, TLS session and socket. With 1,000 workers, the whole run had 5.38 to 5.52 packets for an event
when each was a process, and 5.93 to 6.12 when all were on one thread. The separate processes wake later, and so join more of their own events. They cost 260 to 293 µs an event, against 41 to 47.

## Baseline: the product of 038032ff under this lab

To repeat it, put this commit's `internal/testing/lab`, `cmd/driftlab`, `internal/sys/fault`, the poller of `internal/net/socket`, `scenarios` and `bench` into a checkout of 038032ff.
Without zones, `--program` with the released binary gives the same nodes, but its gateways leave their pollers in a scenario with network faults. No run had a violation, an unconfirmed event or a lost healthy lease.

| Scenario; steal 0.1% at most | p50 ms | p99 ms | Longest, ms | Servers, µs an event | Gateways | Fleet | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `harborline` | 43 to 60 | 311 to 391 | 1,770 to 2,552 | 12.9 to 13.2 | 16.7 to 16.9 | 20.7 to 20.9 | 1.42 to 1.59 |
| The same with 14,000 workers | 4.0 to 4.2 | 8.0 to 10.4 | 30 to 58 | 35.9 to 36.8 | 38.3 to 38.8 | 41.5 to 42.2 | 2.73 |
| `harborline-shared`, 20 s | 3.1 to 3.3 | 7.3 to 7.7 | 25 to 33 | 23.7 to 25.8 | | 7.7 to 7.8 | 0.24 to 0.26 |
| `doors-fail` | 49 to 60 | 1,130 to 1,323 | 4,475 to 4,896 | 9.8 to 10.4 | 18.1 to 18.4 | 23.8 to 24.1 | 1.41 to 1.51 |
| `three-zones`, with steal of 0.3 to 4.1% | 21 to 33 | 48 to 188 | 280 to 1,043 | 16.0 to 17.7 | 28.0 to 29.4 | 37.1 to 37.7 | 1.92 to 2.14 |

An event seems cheaper in an overload, because queues join packets. Compare CPU only at loads that both sides carry.

- **`three-zones`** sent 745 to 802 bytes between zones for an event, and its group's lag had a p99 of 162 to 263 ms. Its cores are full too, though its fleet is halved.
- **With two gateways held to four cores,** three searches found **96,000, 96,000 and 105,000 events/s** as the highest rate with a p99 of 10 ms. The gateways then spent 32 to 35 µs on an event.
  Each search had `--runs 1 --within 0.1`, 6 timed seconds, and began at 10,000 workers. Steal was 1.3% at most.
- **`region-dies` has no baseline.** We ended all three runs after 140 s, probably in the [read-back](zones-in-the-lab.md#the-read-back). One later run had a twentieth of the fleet, 20 s and a shared machine. It kept every promise, with one election and 826 bytes
  between zones for an event. Healthy workers waited 129 ms at the median and 5.1 s at most.
- **`harborline-steady` and `bench/peers/run.sh fleet` have none either.** The first has run only for two minutes with 2,000 workers. The second has run all three systems with up to 800 connections, and we ended the longer ladders after 100 s, before their tables.

## Balance

A worker's load is counted from the records, by the time when each event was due, so it depends on nothing that the product reports. These are single runs at 20,000 events/s, on a shared machine, where counts hold and times do not.

| Scenario | Busiest over the mean | Beside a hot shard | Shards that moved | Most moves of one |
| --- | --- | --- | --- | --- |
| `balance-hot-moves` | 2.16 | 1.71 | none | 0 |
| `balance-steady` | 2.18 | 1.80 | none | 0 |
| `balance-deploy` | 2.17 | 1.77 | all | **4** |

We expected a rolling deploy to move a shard at most twice. It moves one 1.2 times on average, in a smaller run, but some more often.
