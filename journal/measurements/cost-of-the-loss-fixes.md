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
higher. Each file in [`bugs`](../bugs) names the other costs of its fix.

The same comparison was made again at 47522b7, which also has the fixes for wrong answers and stalls. Other guests of the
host slowed the first run of each commit, and the second of b4c77bc.

| | b4c77bc | 47522b7 |
| --- | --- | --- |
| Median latency, ms | 7.6, 4.5, 3.8 | 4.8, 3.7, 3.6 |
| 99th percentile, ms | 27, 10.8, 9.6 | 12.2, 9.3, 8.8 |
| CPU for each event, µs | 23.9, 22.7, 23.3 | 24.0, 25.1, 28.4 |

The medians differ by 8% in CPU, and the latencies again cannot be told apart. This scenario has no erasure, so it does not
show the round trip that each append takes after one.

It was made once more at 4e3c4a7, after the last fixes to the path of an append. Other guests of the host slowed the first two runs of
each commit.

| | b4c77bc | 4e3c4a7 |
| --- | --- | --- |
| Median latency, ms | 5.3, 4.5, 3.4 | 4.6, 3.6, 3.3 |
| 99th percentile, ms | 20, 11.6, 8.3 | 12.1, 9.8, 8.6 |
| CPU for each event, µs | 25.2, 25.6, 22.5 | 24.5, 28.7, 24.3 |
| Disk space for each event, bytes | 68.2, 68.3, 68.3 | 74.2, 74.3, 74.2 |

The two undisturbed runs differ by 8% in CPU, which is less than the spread of either commit. Each event takes 9% more space.
