# What the fixes for lost events cost under load

The fixes between b4c77bc and ce5bc98 add checks to the path of an append and to merges. Their joint cost was measured with
driftlab's scenario `harborline-shared`, over TLS, for 20 s, on an idle machine with 32 cores. The two commits ran in turn,
three times each.

| | b4c77bc | ce5bc98 |
| --- | --- | --- |
| Median latency, ms | 3.5, 3.5, 6.6 | 3.5, 3.7, 4.5 |
| 99th percentile, ms | 8.7, 8.8, 42 | 8.7, 10.4, 11.5 |
| CPU for each event, µs | 22.9, 23.0, 25.8 | 24.7, 26.3, 26.5 |

The medians differ by 14% in CPU. Three runs cannot tell the latencies apart. The likeliest cause is that each merge now
reads its result back, but no profile was taken. Twenty seconds reach few large merges, so the cost of a long run may be
higher. Each file in [`bugs`](bugs) names the other costs of its fix.

The same comparison was made again at 47522b7, which also has the fixes for wrong answers and stalls. Other guests of the
host slowed the first run of each commit, and the second of b4c77bc.

| | b4c77bc | 47522b7 |
| --- | --- | --- |
| Median latency, ms | 7.6, 4.5, 3.8 | 4.8, 3.7, 3.6 |
| 99th percentile, ms | 27, 10.8, 9.6 | 12.2, 9.3, 8.8 |
| CPU for each event, µs | 23.9, 22.7, 23.3 | 24.0, 25.1, 28.4 |

The medians differ by 8% in CPU, and the latencies again cannot be told apart. This scenario has no erasure, so it does not
show the round trip that each append takes after one.
