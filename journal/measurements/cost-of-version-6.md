# What the fixes of version 6 cost under load

`driftlab run scenarios/harborline.toml --tls` ran on release 0.5.0 and on 94bb6d9b in turn, three times each, on an otherwise idle machine with 32 cores.
Every run kept every promise, and lost no healthy lease. Every run missed the target of 10 ms.

| | 0.5.0 | 94bb6d9b |
| --- | --- | --- |
| Steal time, % | 2.6, 0.09, 0.14 | 0.22, 0.06, 0.06 |
| Median wait, ms | 10.8, 6.0, 6.1 | 6.5, 5.8, 6.1 |
| 99th percentile, ms | 62.3, 12.3, 13.2 | 14.3, 11.8, 12.3 |
| Longest wait, ms | 283, 32, 39 | 107, 38, 55 |
| The nodes' CPU for each event, µs | 27.9, 27.0, 27.0 | 27.0, 26.8, 27.2 |
| Until all leases are held, s | 11.1, 8.7, 9.2 | 10.3, 9.7, 10.0 |

Three runs cannot tell the waits or the CPU apart. The fleet takes about a second longer to get its leases, and so missed that bound of 10 s in two runs.
The likeliest cause is that large answers now wait for their share of memory, but no profile was taken.

This scenario has no faults and no distant readers. Each file in [`bugs`](../bugs) names the other costs of its fix.

## With the record synced before each commit

The same comparison ran again on a4387946, which [syncs each server's record after its log](../bugs/power-cut-takes-the-last-commits-from-the-records.md). All nodes shared one disk, on which a sync took 0.11 to 0.18 ms.
Every run kept every promise, lost no healthy lease, and missed the target of 10 ms.

| | 0.5.0 | a4387946 |
| --- | --- | --- |
| Steal time, % | 2.5, 1.1, 0.54 | 0.45, 0.67, 0.33 |
| Median wait, ms | 9.0, 6.4, 6.3 | 7.7, 7.9, 7.3 |
| 99th percentile, ms | 67.6, 16.4, 14.1 | 18.6, 21.6, 16.4 |
| Longest wait, ms | 202, 79, 115 | 67, 164, 76 |
| Longest gap between confirmations, ms | 9.8, 7.1, 2.6 | 4.7, 103, 28 |
| The nodes' CPU for each event, µs | 27.2, 26.5, 27.0 | 26.1, 26.2, 26.0 |
| Until all leases are held, s | 11.2, 10.0, 9.1 | 9.7, 10.5, 9.9 |
| The whole run, with its read-back, s | 95, 91, 97 | 124, 119, 123 |

Beside the two calmer runs of 0.5.0, the median is 1.3 ms longer, and the 99th percentile about 3 ms. The whole run takes 27 s longer.

We first suspected the read-back. Three more runs of each, on 93ef5b44, showed that the time goes before the fleet has connected: 53 to 56 s until all leases were held, against 16 to 19 s, with the same read-back.
Each new client [asks three doors what is revoked](../bugs/client-trusts-a-revoked-certificate.md), and one more for each 0.1 s that they take. Doors pace their handshakes, so in a crowd that makes up to eight for each client, where
there was one. That count is from the code, and fits the times. Without TLS the fleet connects as fast as before.

## During failures

Three scenarios ran with TLS on release 0.5.0 and on 28ab36b2 in turn, three times each, on the same kind of machine. No run broke a promise or lost a healthy lease.
Each had the same number of elections in all six runs. The waits are those of healthy workers.

| Scenario | Figure | 0.5.0 | 28ab36b2 |
| --- | --- | --- | --- |
| `leader-dies` | Steal time, % | 13.7, 0.12, 0.13 | 0.04, 0.04, 0.04 |
| | 99th percentile, ms | 3,383, 116, 103 | 71, 86, 96 |
| | Longest wait, ms | 10,355, 421, 440 | 697, 408, 502 |
| `region-dies` | Steal time, % | 6.6, 0.08, 0.05 | 0.08, 0.03, 0.03 |
| | 99th percentile, ms | 250, 440, 664 | 288, 195, 199 |
| | Longest wait, ms | 850, 851, 1,263 | 912, 797, 828 |
| `doors-fail` | Steal time, % | 0.13, 0.05, 0.05 | 0.05, 0.85, 1.0 |
| | 99th percentile, ms | 317, 109, 176 | 76, 139, 204 |
| | Longest wait, ms | 2,495, 1,025, 1,314 | 1,087, 1,380, 1,858 |

These runs show no cost. `doors-fail` misses its bound of 1 s in all six, and `leader-dies` missed its bounds in the run with 13.7% steal.

Six scenarios then ran once each on 3a1acee3, without TLS, and with under 0.5% steal. None broke a promise or lost a healthy lease. They were not run in turn with 0.5.0.

| Scenario | Result |
| --- | --- |
| `leader-dies`, `region-dies`, `doors-short` | Passed |
| `doors-fail` | Missed two bounds: a longest wait of 1,250 ms against 1,000, and a 99th percentile of 119 ms against 100 |
| `slow-nodes` | Missed one: a longest wait of 371 ms against 300 |
| `surge` | Missed one: it was calm after 33 s against 20, where 0.5.0's figure is 14. See below |

`surge` then ran on d3857027, which lacks the record's sync, and on 93ef5b44 in turn. The first was calm after 31, 13 and 26 s, with 3.2, 0.15 and 0.22% steal. The second was calm after 25, 21 and 25 s, with 4.1, 0.15 and 0.36%.
So the miss did not come with the fixes between them, and one run says little. No run broke a promise or lost a healthy lease.

`slow-nodes` ran with TLS on 0.5.0 and on 4bc48867 in turn, with at most 0.1% steal. All six runs met every bound. The longest wait was 245, 244 and 248 ms against 247, 249 and 248, and the median 4.6, 4.4 and 4.3 ms against 5.3, 5.3 and 5.4.

## With the machine full

Two more scenarios ran without TLS on 0.5.0 and on d6609fce in turn. No run broke a guarantee or left an event unconfirmed. The waits are those of healthy workers.

| Scenario | Figure | 0.5.0 | d6609fce |
| --- | --- | --- | --- |
| `zone-returns` | Steal time, % | 8.1, 8.5, 0.61 | 7.9, 0.96, 0.03 |
| | Longest wait, s | 8.5, 1.2, 1.0 | 12.1, 3.0, 1.2 |
| | Longest takeover, s | 15.0, 11.9, 11.4 | 11.8, 11.4, 11.4 |
| | Healthy leases lost | 0, 0, 0 | 0, 0, 0 |
| `thousand-nodes` | Steal time, % | 14, 1.6, 0.04 | 1.9, 3.9, 0.02 |
| | Longest wait, s | 35.1, 16.9, 7.9 | 26.3, 28.5, 7.7 |
| | Longest takeover, s | 21.8, 14.8, 11.5 | 20.4, 15.0, 12.1 |
| | Healthy leases lost | 0, 0, 0 | **126**, 0, 0 |

`zone-returns` missed its bounds on waits and on the feed's lag in all six runs. `thousand-nodes` met its bounds only in the two runs with no steal. [The lost leases](../bugs/full-machine-loses-healthy-leases-under-mixed-faults.md) are open.

## With all fixes

`harborline` ran with TLS on 0.5.0 and on 966ed1aa in turn. Every run kept every promise, lost no healthy lease, and missed the target of 10 ms.

| | 0.5.0 | 966ed1aa |
| --- | --- | --- |
| Steal time, % | 7.8, 0.36, 0.38 | 1.0, 0.14, 4.0 |
| Median wait, ms | 13.8, 6.0, 6.3 | 8.2, 7.3, 10.0 |
| 99th percentile, ms | 196, 12.4, 14.6 | 20.8, 15.2, 27.3 |
| Longest wait, ms | 582, 53, 68 | 133, 49, 84 |
| The nodes' CPU for each event, µs | 26.8, 26.8, 27.0 | 26.9, 26.5, 26.1 |
| From the start until the fleet is connected and holds all leases, s | 14, 20, 16 | 57, 50, 50 |
