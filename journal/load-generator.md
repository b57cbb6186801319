# The load: an open loop that any process can take over

## Problem

The fleet shares 32 cores with the servers. It must offer millions of events a second from 20 processes, or little
from each of 1,000, over up to 10 million shards. When a worker dies, another process must offer the events that
it never saw confirmed, in order. All figures here are from a shared machine, with a load average of 10 to 200.

## Where events come from

| Option | Why not |
| --- | --- |
| A queue process that feeds the workers | As much traffic again as the service gets, and one more thing to fail. |
| One Poisson process, with a shard drawn for each event | Every machine would have to draw every event, to find its own. |
| **A Poisson process for each shard, as a function of (seed, shard, index)** | Chosen. |

The cursor is then the index and due time of the next event, at most 16 bytes. Zipf ranks come from a Feistel
permutation and their sum from an integral, so no process holds a table over all shards. Phases and moving hot
shards are stretches of constant rate that an exponential draw uses up. Preloaded events are simply due before the start.

One event of median 200 bytes (size, payload, next arrival and cursor) took 249 ns and no allocation.

## Payloads

They must compress no better than the 195-byte scan record that storage was sized with. Larger ones nest earlier scans.
Share of the bytes that are left, in 32 KiB blocks, in the order of arrival:

| | zstd fastest | MinLZ |
| --- | --- | --- |
| The reference record | 0.252 | 0.416 |
| First attempt, 200 B / 1 KB | 0.249 / 0.223 | 0.407 / 0.367 |
| Now, 200 B / 1 KB | 0.262 / 0.255 | 0.429 / 0.424 |

The first attempt repeated the shipment and destination in each nested scan, which would have flattered
`large-events` by a tenth. A test holds the payloads between the reference and a fifth more.

## Pace

One goroutine in each machine keeps a timing wheel of its shards, and naps in the kernel, since an idle Go process
serves its timers only once a millisecond. At a pace of 250 µs, `small` had a generator lag of 0.18 ms at the median and
0.43 ms at p99. A shard's due events go in one append. Shards that are far behind share 512 KiB of a connection's
window, so that a takeover's backlog does not queue in front of healthy shards, unless they are losing ground.

**The wrong guess** was that 1,000 mostly idle processes would be cheap. At a pace of 4 ms they took every core
they could get, starved the servers into six elections, and left two thirds of 20,000 events/s unconfirmed.
The cost is in waking: cold caches, and the runtime's monitor thread, which polled about 1,000 times a second.
CPU of one machine with 40 connections and 150 events/s:

| Pace | Milliseconds a second |
| --- | --- |
| 4 ms | 44 |
| 12.5 ms | 29 |
| 12.5 ms, with 3 ms of timer slack | 20 |
| 49 ms | 20 |
| 49 ms, with 3 ms of timer slack | 13 |

So the pace grows with the machines on each core, to 49 ms for 1,000 on 32, and such machines run with timer slack and a
lower priority. **On one host, the waits of `thousand-nodes` are therefore mostly the generator's** (25 ms at the median),
as `generator_lag_ms` shows. Spread over hosts, at up to 8 machines a core, the pace is at most 3.2 ms. The lower
priority has a price: beside other busy programs, such a fleet starves and loses its leases.

## One process for each worker

At a fixed pace, a crowd of one-worker processes measures only the pace. Each has about 12 events a second, fewer than the 20 looks a second of the slowest pace.
So such a machine sleeps until its next event is due, and its hooks wake it. With 600 processes and TLS on 10 cores of a busy machine, one run each:

| | Wait at p50 | At p99 | Generator lag at p99 | Fleet's cores |
| --- | --- | --- | --- | --- |
| A pace of 50 ms | 27.6 ms | 55.8 ms | 49.7 ms | 1.35 |
| Sleeping until the next event | 3.1 ms | 6.6 ms | 4.1 ms | 1.43 |

A separate, smaller driver would have had no faults and no checker.
