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

**Three figures got worse.** In the median run, followers lag twice as long at p99, and reads of history take twice as long. We have not found the cause. The lag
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
