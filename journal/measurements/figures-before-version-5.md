# Figures of the commits before e48fa161

The manual's page on performance had come to cite more than ten commits. It now cites [one](figures-of-version-5.md), and this entry keeps what it said before.
Figures are of commit `75d04a3`, with TLS, unless they say otherwise. [figures-of-format-3](figures-of-format-3.md) has that commit's runs.

## On one machine

One VM with 32 cores (AMD EPYC) and one disk held the servers, the gateways and all the workers.
[driftlab](../../docs/internals/driftlab.md) sends events on schedule whether or not earlier ones were confirmed, and reads every event back afterwards.

```sh
go run ./cmd/driftlab run scenarios/harborline.toml --tls --set duration=15s
```

Each row has three servers, 40,000 workers and 2 million shards, with events of about 200 bytes. Cells give three runs of 20 s. In a run with a star, other guests of the host took over a fifth of the VM's time.

| Scenario | Events/s | Connections | p50, ms | p99, ms | Cores of all nodes |
| --- | --- | --- | --- | --- | --- |
| `harborline`, with readers and four gateways; 15 s at `1070082` | 500,000 | 40,000 | 6.9, 5.8, 6.3 | 15.8, 11.0, 12.5 | 13.0 to 13.6 |
| `harborline-shared`, with readers; 14 s at `d924d9f` | 500,000 | 20 | 4.2, 4.0, 3.9 | 8.4, 7.9, 7.5 | 8.5 to 9.1 |
| `triple` | 1,500,000 | 20 | 7.3, 26\*, 6.3 | 22, 75\*, 17 | 13 to 14 |

In `harborline` the workers take 9 more cores, so the machine has little to spare. When other guests took 10 and 18% of its time, the p99 was 206 and 67 ms.
Two gateways on four cores carry 17,000 such workers, or 212,500 events/s, with a p99 of 7.1 to 7.5 ms.
These runs, and those that lose doors, sent most renewals as datagrams. The client does not, and [is no slower for it](../ten-milliseconds.md).

All keep up with their load, but exceed the p99 that their scenario files ask for.
In `harborline-shared`, a reader that follows a shard is 8 ms behind at the median and 16 to 21 ms at p99.

A lone append on an idle cluster takes 1.1 to 1.5 ms, without TLS. With 2,000 worker processes that send 27,500 events/s over TCP, the nodes use 3.5 cores, and the p99 is 6 ms.

`go run ./cmd/driftlab run scenarios/harborline-steady.toml --tls` runs for thirty minutes, and needs 90 GB of disk. It has run only at a tenth of its size, on a busy machine, where memory and open files
stayed level. In that steady state, merges and retention cost the servers about 4 µs an event, and a consumer group 3.

### During failures

Each scenario ran once. No run broke a [guarantee](../../docs/reference/guarantees.md) or cost a healthy worker its lease. The first two are of commit `74b61f6`, and the others [are later](../round-trips.md), over TLS. Both of those miss bounds of their scenario files.

| Scenario | What happens | Result |
| --- | --- | --- |
| `rolling-deploy` | Workers and servers restart in turn | Shards change hands within 0.5 s |
| `paused-holders` | Workers freeze while they hold leases of 10 s | Their shards are taken over within 11.3 s |
| `zone-returns` | 40% of the workers and a server are away for 25 s | Their shards are taken over within 11.5 s. Other shards wait up to 1.3 s, and a single feed falls 13 s behind |
| `thousand-nodes` | 1,000 worker processes under mixed faults | It fills this machine. All 200,000 events/s are confirmed, but after a fault the p99 reaches 9 s. The longest takeover is 14.1 s |

These scenarios lose doors, with TLS, on a quiet host. No event or healthy lease was lost. [The journal](../losing-a-door.md#at-full-size) has each run's commit, and the runs on a busy host, which were far worse.

| Scenario | What happens | p99 | Longest wait |
| --- | --- | --- | --- |
| `doors-fail` | One gateway of four is killed, one cut off and one paused, at 500,000 events/s | 130 and 192 ms, against a bound of 100 | 2.2 and 3.1 s, against a bound of 1 s |
| The same with `--set udp.blocked=true` | The machine is full before any fault | 1.2 s | 4.4 s |
| `doors-short` | Three of four gateways die | 316 ms | 2.7 s |
| `surge` | Six times the traffic for 20 s, and a gateway dies. All is calm 12 s afterward | 16 s | 17.5 s |

## On separate machines

Each figure is one run, on VMs of 4 or 8 cores. A VM's network passes about 100,000 packets a second, and a round trip takes 1 to 3 ms. No run broke a guarantee or lost a healthy lease.

| Scenario | Commit | Load | Result |
| --- | --- | --- | --- |
| `steady` | `0019f35` | 500,000 events/s for 30 minutes, with retention and a consumer group | p50 16 ms, p99 38 ms, longest wait 206 ms |
| `gateways-lost` | `ef224a9` | 500,000 events/s on 40,000 connections | p99 about 200 ms when calm. In the worst second it is 330 ms when the leader is killed, 1.5 s when a third of the gateways are cut off, and 4 s when 11 of 15 die |
| [`bench/fleet`](../../bench/fleet/README.md) | `0deeae2` | 121,000 events/s from 10,000 processes | p99 about 40 ms when calm. The longest wait is 0.25 s when a gateway is killed, 1.1 s when one is paused, and 0.8 s when one is cut off |
| `thousand-nodes` | `75d04a3` | 200,000 events/s on 40,000 connections | The longest takeover is 15.7 s |
| `slow-nodes` | `2a55f01` | 500,000 events/s | From 3 s into a fault, the p99 is within 1.2 times the calm one |
| `five-million` | `f20a11d` | Four storage sets, with a storage node and the leader killed | 4.98 million events/s, with a p50 of 61 ms. The busiest connection fell 16 s behind |
| `live-group` | `75d04a3` | A consumer group reads 500,000 events/s | It keeps up with 1 to 1,024 shares, 214 to 366 ms behind at p99 |
| `backlog` | `f20a11d` | A group of 32 reads 438 million events | 4.2 million events/s |

## One caller, by language

`go run ./bench/features` times one caller at a gateway, with no TLS. These are thousands of events a second, of 200 bytes and with subjects, on ten cores of a busy machine. Runs differ by
up to 1.5 times. [The journal](../features-in-other-languages.md) has large events and single calls.

| | Publish | Append | Read | Feed | Group | Read an inbox into shards |
| --- | --- | --- | --- | --- | --- | --- |
| Go | 1,180 | 1,130 | 1,840 | 800 | 1,060 | 1,000 |
| Python | 280 | 330 | 560 | 300 | 190 | 130 |
| TypeScript | 300 | 370 | 320 | 220 | 200 | 150 |
| HTTP with JSON | 210 | | 140 | 130 | | |
| The command, with `--json` | 1,030 | 1,030 | 380 | 330 | | |

## Beside NATS and etcd

[bench/peers](../../bench/peers/README.md) gives all three the same fenced appends, on three servers on the 32-core VM, without TLS. This is one run of 3 s at each rate, at commit `7355eff`.

![The p99 wait against the offered load, for Driftproof, NATS and etcd](../peers-at-7355eff.svg)

| Events/s | Driftproof | NATS 2.15.3 | etcd 3.7.4 |
| --- | --- | --- | --- |
| The highest step with a p99 of at most 10 ms | 1,000,000 | 10,000 | 10,000 |
| The highest such step with a connection for each 12.5 events/s (`run.sh fleet`), on ten cores at `7207aec` | 75,000, which is the last | 7,500 | 7,500 |
| Peak | 2,730,000 | 311,000 | 48,000 |

## Pools, inboxes and subjects

| What | Result | Command, and hardware |
| --- | --- | --- |
| 200 workers with Harborline's skew, from 30 s after the hot shard moves or a deploy ends | The busiest has 1.48 to 1.50 times the mean load, nearly all from one shard. No shard moves over twice | `balance-hot-moves`, 10 cores; `balance-deploy`, on a busy machine |
| 40,000 workers and 2 million shards | No shard moves in ten minutes. Balancing takes under 1% of the leader's CPU | `balance-large`, on a busy machine; `harborline`, 32 cores |
| A killed worker with an identity folder | Has its shards 0.35 to 0.55 s after its start, or 0.6 to 0.9 s in Java | The examples and `run`, 10 cores |
| 500,000 events/s from 200 producers | A p99 of 15 to 19 ms, which is 1.2 to 1.3 times that of appends | `go run ./bench/inbox`, 32 cores |
| Those appends beside a tenant at its limit of 10 MB/s | 1.1 to 1.35 times their p99 | The same, with `-ways append,beside` |
| A subject of 12 bytes on each event | 8 to 12% more disk, and up to 7% more CPU in the servers | The same; `BenchmarkHistory -subjects` in `internal/storage` |
| One parcel's 25 events | A p99 of 14 ms among 20 million events, and 16 ms among 200 million | `BenchmarkParcels` there: one node, 10 cores, runs in the page cache |

On paper, a year of 5 billion parcels with 25 events each adds 1 TB to each node's 9 TB, of which 0.4 TB is the index. A lookup among them takes
0.15 s from memory and 3 s from a cold disk, and 0.5 s more if the events are archived.
