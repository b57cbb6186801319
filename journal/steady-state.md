# The steady state, real processes and the peers

## Problem

`harborline-steady` is meant to show thirty minutes with retention, merges and a consumer group, at 18 µs of the servers' CPU for an event. It had run for two minutes. We found three things wrong.

**The lab's read-back cost the servers more than the consumer group.** It reads every event from every server, in up to ten shares, and each share unpacks every block. With two shares that was 6.2 µs an event before any packing or sending, and the group's reading 1.9.

| Option | Verdict |
| --- | --- |
| Check a sample, or one server | It checks less |
| Shares by ranges of ids | About 7 µs would remain, which is 3.5 cores of a machine that has none to spare |
| Subtract its cost | The waits would still include it |
| **Let it rest in the two stretches that are compared** | Chosen. Every event is still read, at 1.25 times the rate in between. The report says how many were read in each stretch |

It now takes at most five shares. It never rests so long that an event would have under 45 s to live.

**The scenario never merged.** A set merges once 240 runs wait, and five minutes of retention kept 160. It now keeps ten. The read-back checks an event at a quarter of that age, so before its merge.

**Expiring a run cost nearly as much as merging it.** An age rule trims a run bit by bit, and each node rewrote it whenever half of what was left had gone. With a week's retention, that frees a thousandth of the space five minutes early.
On paper those rewrites add up to the whole run on each of three nodes, or about 6 µs an event. With runs that span 30 s there is time for fewer.

A large run is now left alone until trims have stopped reaching its sample. That needs no knowledge of the rules, and also suits a consumer that trims as it goes. It does not apply when space is short, or when such runs have over an eighth of the bytes.
In two clusters that ran side by side, **reclaiming fell from 2.08 to 0.17 µs an event.** Merging with its checks took 3.5 in both, and the sweeps 0.55.

## Thirty minutes

One run, at a tenth of the size, with windows scaled down too. It shared twelve cores with other work, whose load average was 25 to 190.

| | First five minutes | Last five |
| --- | --- | --- |
| Servers and gateway, µs an event | 39.4, 13.3 | 38.3, 11.4 |
| The largest node, MiB | 427 | 603 |
| Open files | 4,048 | 4,045 |
| All disks, MiB | 5,482, with half of the history | 11,691 |
| p50 and p99, ms | 5.3, 364 | 12, 14,942 |

All 90 million events were confirmed and read back, and the checker found no violation. Memory peaked at 692, 579, 775 and 730 MiB in the stretches between, and each server ended with 253 runs.
**The waits show nothing, and the CPU little,** since a starved cluster makes fewer rounds. The lab's machines fell up to 46 s behind their own schedule, and 2,400 leases were lost. We put that down to the other work, and have not shown it.

**The full size has not run.** At half the rate, with shared connections to a gateway and data in memory, the servers took 14.3 µs an event, of which the group took 3.2. Merges and retention add 4.2, and twice the rate halves the rounds' part. That suggests 17 to 18 µs.

## A process for each worker

2,000 processes sent 27,500 events/s to two gateways, with blocking appends over TCP, on 32 cores. Each program ran twice for 10 s, in turn, with at most 0.2% steal.

| µs of CPU for an event | Servers | Gateways | A worker | p99, ms |
| --- | --- | --- | --- | --- |
| 038032ff | 112, 114 | 50, 49 | 276, 278 | 5.3, 5.3 |
| Now | 82, 79 | 48, 47 | 273, 263 | 6.2, 5.9 |

**The nodes use 1.25 to 1.3 times less, and the aim was 1.5.** This load is nearly all rounds. With 1,200 processes, spacing them further took the ratio from 1.38 to 1.58. [That rule came later](spacing-rounds.md#a-light-load).

## The peers, with a connection for each worker

`bench/peers/run.sh fleet`, on ten cores and a disk that others used too. Each figure is the p99 of a run of 3 s, in ms.

| Events/s | Driftproof | NATS | etcd |
| --- | --- | --- | --- |
| 2,500 | 3.3 | 4.4, 7.0 | 10.0, 4.5 |
| 5,000 | | 12.0 | 6.5 |
| 7,500 | | 9.0, 17.6 | 9.9, 15.9 |
| 10,000 | 3.5 | 14.5, 15.5 | 20.5, 12.5 |
| 25,000 | 12.0 | | |
| 50,000 | 4.8 | | |
| 75,000 | 4.4, 4.4 | | |

That is ten times the better peer's rate, though one run at 25,000 missed the bound. The driver's 20,000 open files end the ladder: at 120,000 the p99 was 9.1 ms, but the final checks found no socket left.
On 32 cores, of which the host took up to 10, etcd held 2,500, NATS not even 5,000, and Driftproof 10,000. There it had 17.7 ms at 75,000.

## Thirty minutes at a quarter

This is one run of e48fa161's product on ten cores of its own, with TLS, on ext4:

```sh
driftlab run scenarios/harborline-steady.toml --tls --set workers=10000 --set machines=5 --set shards=500000 \
  --set rate=125000 --set 'hot=[12500]' --set gateways=1 --set history.window_bytes=67000000
```

| | Steal | p50, p99 in ms | The group's lag at p99 | Servers, µs an event | Largest node | Open files | On disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first five minutes | 0.4% | 4.2, 10.3 | 39 ms | 26.2 | 504 MiB | 10,040 | 12 GiB |
| The last five | 0.4% | 4.4, 13.8 | 43 ms | 29.8 | 682 MiB | 10,040 | 25 GiB |

All 225 million events were confirmed and read back, with no election and no lost lease. **The p99 grew 1.33 times, and the bound is 1.25.** The first five minutes have no merges, which probably accounts for that.
Over the whole run the p99 was 255 ms and the longest wait 2.1 s. In the minutes between, the lab reads everything back on the same cores, and fault tests of other clusters were using the same disk.
