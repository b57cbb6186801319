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

This scenario has no faults and no distant readers. Each file in [`bugs`](bugs) names the other costs of its fix.
