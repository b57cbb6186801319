# Figures after the work on storms

All runs were on an otherwise idle VM with 32 cores (AMD EPYC), each with a new seed. Cells list every run, in order.

## Harborline

Commit 651cf32d has the fixes of version 7 and none of the work on storms or rounds. It ran alternately with d5823efa.

```sh
driftlab run scenarios/harborline.toml --tls --quiet --set seed=$RANDOM
```

| | 651cf32d | d5823efa | Target |
| --- | --- | --- | --- |
| Steal, % | 0.09, 0.04, 0.12 | 0.06, 0.13, 0.08 | |
| All leases held after, s | 50.9, 43.5, 49.6 | 9.99, 10.0, 10.1 | 10, missed twice |
| The wait's p50, ms | 8.5, 6.9, 7.1 | 6.0, 6.0, 6.0 | 4.5, missed |
| The wait's p99, ms | 31.3, 14.1, 14.4 | 13.2, 12.9, 20.6 | 10, missed |
| The wait's p99.9, ms | 50.8, 20.5, 20.0 | 31.1, 20.0, 62.1 | |
| A following reader's lag at p99, ms | 95.7, 19.1, 21.5 | 43.0, 34.9, 60.9 | 20, missed |
| A read of history at p99, ms | 23.3, 10.6, 11.7 | 25.5, 20.9, 22.8 | 20, missed |
| The nodes' CPU for an event, µs | 27.4, 26.3, 26.8 | 25.9, 25.9, 25.7 | 20, missed |
| Bytes written to disks for an event | 724, 775, 763 | 1,033, 1,038, 1,077 | |

Every run kept every promise. The start is five times as fast, and the median wait is a millisecond shorter. The ranges of the p99 overlap, so these runs show no gain there.

**Three figures got worse.** In the median run, followers lag twice as long at p99, and reads of history take twice as long. We [found the causes later](../disk-and-collector.md). The lag
[first grew](../one-rule-for-rounds.md) with the changes to rounds and threads, so those are the first suspects. The disks take a third more bytes, since the record now takes the log's entries too.

## Two storms

These ran shortly before d5823efa, with no earlier commit beside them. The last column has the [runs of release 0.6.0](cost-of-version-6.md), from another day.
Those were without TLS, and we did not note whether these were, so the manual keeps the older rows.

| Scenario | Figure | Now | Target | 0.6.0 |
| --- | --- | --- | --- | --- |
| `surge` | Appends are calm after, s | 22, 14, 22 | 10, missed. The scenario still allows 20 | 25, 21, 25 |
| `thousand-nodes` | Steal, % | 6, 0, 2.3 | | 1.9, 3.9, 0.0 |
| | Healthy leases lost | 51, 0, 0 | 0, missed once | 126 in one run |
| | The longest takeover, s | 14.9, 16.3, 15.6 | 13, missed | 20.4, 15.0, 12.1 |
| | All leases held after, s | 40, 20, 18 | | |

No run of `surge` lost a lease or had an election.

## Every storm, with TLS

These came later, in three sittings, with no earlier commit beside them. A is f9a7e83f. B also has the [first deal in time](../handshake-share.md#dealing-sooner) and a first schedule for renewals. Both printed traces.
C is cff8dbc0, with [a share for the hot shard](../hot-shard-in-a-surge.md). No run broke a guarantee or left an event unconfirmed. One more run of `thousand-nodes` at A gave no report in 300 s, on a host that took over a quarter of the cores.

| Scenario | Commit | Steal, % | Result |
| --- | --- | --- | --- |
| `thousand-nodes` | A, B, C | 0.4, 1.2, 3.2 | 0, 0 and [105](../bugs/full-machine-loses-healthy-leases-under-mixed-faults.md) healthy leases lost. The longest takeover is 16.6, 14.0 and 17.5 s |
| `surge` | A, B, C | 15.7, 10.8, 3.5 | Calm after 40 (never), 31 and 38 s. At C the backlog was gone within 10 s, and the p99 then stayed under 45 ms for 22 s. A second with 114 ms near the end, after the host had begun to take cores, makes it 38 |
| `cold-start` | A, B | 22.8, 0.1 | All held after 9.8 s in both, and taken over within 16.6 and 11.9 s. A missed the last p99, with 99 ms, and B met every bound |
| `doors-fail` | A | 0.0 | The p99 is 57 ms, and the longest wait 0.82 s |
| `zone-returns` | A, B | 0.1, 2.2 | Healthy workers wait up to 7.0 and 8.7 s. At B, 29 were suspended for up to 3.5 s. Takeovers take 11.6 and 11.9 s |
| `leader-dies` | B | 0.1 | The longest wait is 0.41 s. All leases were held after 10.2 s |
| `overload` | B | 0.0 | It confirms 61% of its peak of 2.0 million events/s, against a bound of 80 |
| `region-dies` | C | 1.1 | Healthy workers wait 133 ms at the median, and 0.98 s at most. Takeovers take 12.0 s |
| `doors-short` | C | 0.0 | The longest wait is 1.7 s |
| `triple` | C | 0.1 | The p99 is 13.5 ms, against a bound of 10 |

**At B, `overload`, `zone-returns` and `surge` seem to have met the disk.** In each, the rate fell by half or more for about 10 s, with 8 to 25 cores idle. The doors had all that they may have in flight, or a queue of over a second,
and the one disk of all servers took only 400 to 650 MB/s, where it had taken 1,500 in `overload`. [The host is known to do that](disk-limit.md) after some tens of GB. We did not prove it with a disk for each server.

We suspected four other causes, and found none. No merge is due in so short a run. Sealing was at most 6 windows behind in `zone-returns`, too few for the brake. On a smaller copy of that, apply took 6% of the servers' time while the pool rebalanced.
And with a mock of a shared disk that pauses for 150 ms in every 400, the leader still kept 2.5 to 5 MiB in its log.

The servers wrote 250 bytes each for an event while their records took the log's entries, and 160 once writes were too large for that. That limit is now 128 KiB, where it was 1 MiB. We have not measured what that gains by itself.

**The feed in `zone-returns` cannot meet its bound of 5 s.** Its lag counts from when an event was due, and 7% of the events wait for a takeover of up to 11 s. We left the bound as it is.

**The grace period now costs a site's restart nothing that shows.** In `cold-start` all 40,000 workers are killed and start again 2 s later. Their shards were held again within 11.9 s, where the sessions alone last 11.25 s.

## After the readers' fixes

`./driftlab run scenarios/harborline.toml --tls --quiet --set seed=$RANDOM` ran on f9a7e83f and 2493fbb4 in turn, on a VM of 32 cores. Every run kept every promise.

| Commit | Steal, % | p50, p99, ms | Followers' lag, p99 | History, p99 | Start, s | µs an event |
| --- | --- | --- | --- | --- | --- | --- |
| f9a7e83f | 4.5 | 12.9, 84.5 | 257 | 50 | 13.7 | 26.8 |
| 2493fbb4 | 0.50 | 7.0, 18.2 | 25 | 15 | 10.7 | 26.8 |
| f9a7e83f | 0.07 | 5.9, 12.2 | 36 | 24 | 9.8 | 25.7 |
| 2493fbb4 | 0.15 | 5.8, 11.9 | 16 | 10 | 9.9 | 26.7 |
| f9a7e83f | 1.5 | 7.4, 31.0 | 114 | 35 | 10.3 | 26.1 |
| 2493fbb4 | 0.08 | 6.1, 12.3 | 16 | 11 | 9.6 | 27.0 |

Only one run of the earlier commit was quiet. Beside it, [the two fixes](../disk-and-collector.md) halve the readers' waits, cost about 1 µs an event, and leave the appends' wait as it was. We had feared that the two further threads would add up to 2 ms to its p99.

`thousand-nodes` ran in the same way. No run lost a healthy lease, on either commit, so these runs do not show that the more frequent renewals are the cure.

| Commit | Steal, % | Healthy waits: p99 and longest, s | Longest takeover, s | Start, s |
| --- | --- | --- | --- | --- |
| f9a7e83f | 0.83, 0.79, 0.27 | 2.7, 17.1; 4.3, 16.7; 2.5, 9.1 | 15.7, 12.4, 14.5 | 36, 22, 23 |
| 2493fbb4 | 0.08, 0.84, 0.16 | 1.0, 6.0; 2.5, 11.8; 1.9, 8.4 | 12.1, 14.4, 14.0 | 28, 30, 29 |
