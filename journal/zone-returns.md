# Why a returning zone was a second outage

## Problem

In `zone-returns`, two fifths of the fleet and a server come back after 25 s. The confirmed rate then decayed to almost nothing, and
elections went on after the load had stopped. The feed reader, the returning server's catch-up and the copying of bundles were all suspected.

## Finding it

A quarter of the scenario on 8 cores recovered, so the cause grew with the number of shards and not with the load on a core. With all 12,000 workers and
2 million shards, at half the rate on 10 cores, it collapsed: 191 events/s after 25 s, 6 elections, and 6.8 million events never confirmed.
The CPU profiles of two servers, over the whole run, had 22% and 16% in `Settle`, which is all in the time after the return.

1. A returning worker asks how far each lost lease got, if it had appends pending. That is some 300,000 leases.
2. Each shard had been granted again, so the state no longer knew, and the history store looked for the token's range. For a token that
   stored nothing, as most on cold shards do, it reads and decodes a page of every run that lists ended ranges.
3. The client sends a settle again after 2 s, and the door copies it to a second server if the first lags. Nothing cancelled the earlier copies.
   Once an answer took 2 s, the work grew by itself, and it outlived the clients.
4. Each query is a goroutine, and Go has no priorities, so heartbeats and the log's writer waited among them. Leaders fell silent, or handed over
   for a "hung" disk. Each new leader made servers lag, which made more copies.
5. Three seconds after the return, the pool recalled 800,000 shards at once.

Steps 1 and 2 are from the profiles, and the elections' reasons from the logs. Step 3 is from reading the code: we did not count the copies.

## Options

| Option | Verdict |
| --- | --- |
| Limit and cancel queries | Needed for every query, and done on its own. Alone, it leaves a cost that grows with a week of runs |
| A filter or cache of ended ranges for each run | Still one look for each run, and a new format |
| Keep the previous token's range in the shard's record | 8 bytes more than a cache line, on the append path |
| **One byte: which of the last seven tokens stored anything** | Chosen. The record had that byte free, and already has the end of the last token that stored something |

The history is now asked only if a later token has stored events and ended too, or after seven more grants.

**Limits that follow stalls.** A follower tolerates three times the longest silence that a leader broke in the last 5 to 10 s, from 250 ms up to 2 s. A write counts
as hung after three times the longest recent one that was not, from 300 up to 900 ms. Overload announces itself with short stalls and a failure does not, so
a calm cluster fails over as fast as before. Longer fixed limits would have slowed every failover. A first stall of over 250 ms still causes an election.

**Pace.** Rebalancing recalls 50,000 shards a second at most, and waits while a 32nd of the pool (at least 16,384) is on its way back.
A window alone would let one dead worker's recalls stop it, and a rate alone would ignore a busy cluster.

## Each change's gain

Half the rate on 10 cores of a shared machine, with a load average of 80 to 150. One run each, so only large differences mean anything.

| Code | Lowest rate over 5 s after the return | Never confirmed | Elections | Longest healthy wait |
| --- | --- | --- | --- | --- |
| Released | 191/s | 6,826,167 | 6 | 63 s |
| Released, and the byte for settling | 118,000/s | 152,940 | 5 | 28 s |
| With the limits on stalls, the pace and [probation](sick-workers.md) too | 198,000/s | 0 | 0 | 4.4 s |
| And with the other work on overload of the same day | 237,000/s | 0 | 0 | 1.8 s |

So settling was the collapse, and the elections have causes of their own: two of those five were handovers for a disk that was only busy.
The third row does not separate its three changes. In it, probation put off nearly all rebalancing until after the run.

For the pace, two fifths of 2,000 workers with a million shards were stopped and started again at 50,000 events/s, on a machine with a load average near 300.
While the released code rebalanced, each second's p99 wait rose from 0.4 s to 8.9 s, and it had not finished after 12 s. The new code moved the 400,000 shards in 9 s, with a p99 of 28 to 111 ms,
against 51 to 122 ms before and after. The baselines differ, so this shows the shape and not a ratio.

At full size with TLS on 32 cores, one run each: the released code fell to 28,000 events/s and had not finished after 135 s. The new code never fell below 392,000
after the return, with no election, no healthy lease lost and nothing unconfirmed. **It misses two bounds.** The longest healthy wait was 10.3 s, and the hot shard's was the same;
we have not found why that shard fell behind. And the one feed reader lagged by 57 s.

## A large handover

`rolling-deploy` was slow only at its first stop, when no empty workers were waiting. The 100,000 shards went one or two at a time to 38,000
workers, each of which had to be told and to fetch its changes. Now, while over 2,048 blocks and members are involved, a member takes at least a quarter of a share.
The price is that rebalancing moves most of those shards again if no replacement comes.
The first 12 s at full size with TLS, on a quiet machine, two runs each: the longest takeover fell from 1,347 and 1,584 ms to 558 and 452 ms, and the p99 wait from 40 to 21 ms.
