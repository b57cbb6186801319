# Threads that follow the load

## Problem

Go wakes a spare thread whenever a goroutine becomes ready. A server that needs one core went to sleep over 10,000 times a second, and the manual told operators to set `GOMAXPROCS`.

## Fixed numbers

These took [turns](one-rule-for-rounds.md#method) within one run of `harborline`, with no steal, while renewals still used connections.

| Threads in a gateway, and in a server | p50, p99 in ms | Cores of the gateways, and of the servers | Waiting for a core |
| --- | --- | --- | --- |
| 6, 8 | 5.95, 13.2 | 6.47, 6.22 | 6.5 |
| 3, 8 | 5.97, 13.3 | 6.09, 6.65 | 5.4 |
| 2, 8 | 6.61, 17.6 | 5.62, 6.66 | 4.1 |
| 6, 4 | 5.71, 11.1 | 6.50, 6.07 | 5.1 |
| 3, 4 | 5.63, 11.4 | 6.10, 6.05 | 3.6 |

At a tenth of the load, two threads in each node took 4.3 cores and not 5.0, for the same wait. One thread took 3.1, but had a p99 of 36 ms.
With 6.7% steal, three threads in a gateway were worse than six: its answers took 3.4 ms to leave, and not 1.8. So no fixed number fits, and a gateway needs more slack than a server.

## The rule

A node looks at its CPU every 50 ms. It adds threads at once if they were 90% busy, or if goroutines waited at three looks in a row, as they do when other programs take its cores.
After 2 s without that, it chooses the number that would be 60% busy, or 45% in a gateway. Each change reads the container's limit anew.

With two looks in place of three, bursts of goroutines kept gateways at 4.5 threads on average. With three they had 3.7, at 60%. Servers had 4.7, whether they might use 8 or 32, and the wait was the same.

## What it gains

**Less than the turns promised.** In separate runs at full size, with servers at 40%, the nodes took 13.0 and 13.2 cores, against 13.5 and 13.7 with all threads.
The p99 was 17.2 and 13.1 ms, against 14.5 and 13.2, with up to 0.3% steal. The p99.9 was worse: 51 and 33 against 20 and 18. At 60% it was 15 to 20 in five quiet runs, so we kept that.
One pair with 10 to 12% steal had a p99 of 207 ms against 34.

A burst of work on a quiet node now has two threads for up to 50 ms, and all of 32 only after 250. We did not time what that costs a large read, or a surge.

## Later

The rule left a server too few threads for its readers, since it did not count the two that wait in syncs. It [now adds those](disk-and-collector.md#the-regressions).
