# Dealing by load

## Problem

Pools counted shards. With Harborline's skew on 200 workers, the busiest had 2.2 to 2.4 times the mean load, leaving out those with a shard that is
too hot to even out. Three more faults showed in use. Neighbouring hot shards went to one worker. Twelve pools of two shards all went to the two oldest of
eight workers. And a rolling deploy moved some shards four times.

## Where load is measured

| Option | Why not |
| --- | --- |
| A rate in each shard's record | The record is one full cache line, and every append would pay for a second |
| The leader compares each shard's last number with the one before | It reads 128 MB for 2 million shards each time, and sees no bytes |
| Workers report their CPU, as in KCL 3 | Three clients and every HTTP user would need it, and it does not say which shard to move |
| **The sample that the status page already took** | Chosen. Its loop over each append only gains a multiplication |

The sample took one event in 61. It now steps by load, and sets its step for 65,536 picks in each span of 4 s. A quiet cluster is thus counted exactly.
A block's part is the median of five spans. A change counts only if four of them show it, so a burst of 8 s, which touches three, moves nothing.

## Who decides

| Option | Why not |
| --- | --- |
| The leader swaps shards, and counts stay equal | The sixth shard of the skew has 1.47 times the mean. Even the thousand coldest beside it break a bound of 1.5 |
| The leader plans every grant | A dead worker's shards would wait for a plan, and a million orphans would go through the log |
| The leader sets each worker's quota | Apply would not know a hot orphan from a cold one, so each failover would need a second round of moves |
| **The leader commits weights, and apply deals by them** | Chosen |

A *heavy* block has a weight, in ordinary blocks. Apply keeps its two heaps, and fills the members up to one level with ordinary blocks. It leaves out those whose
weights alone are above that level. It never recalls a heavy block for evenness: the leader names those moves. Parts are relative, so a surge of all shards changes nothing.
They are in the state too, so a new leader has the same idea of "unchanged".

A pool whose blocks are alike has no heavy one, and is dealt exactly as before. Pools that share workers are weighed together. Each then makes up for a worker's heavy blocks
in proportion to its own ordinary load. Making up for all of it in each pool would correct the same burden several times.

**Weights must almost never change.** A shard just over the threshold weighs about 50 ordinary ones, and ten minutes allow 200 moves. So nothing is committed until
one worker is surely off by a quarter of the mean. Then every worker that is off by a tenth is corrected, which leaves none near the threshold.

| When the hot shard moves | Shards that moved, of 200,000 |
| --- | --- |
| First version: every weight is corrected, each once four spans agree | 2,100 to 5,600 |
| Only workers that are off by a tenth, and by the median, so that the old and the new hot shard change together | 950 to 4,000 |

The least possible is two, a swap of the old and the new one. The rest are corrections that had been waiting below the threshold.

## After a start or an outage

Four short scenarios that allow no new token were once switched to dealing by count, since the first plan could fall into their end. It needed load in only four of five spans, and the first and
the last may be slivers. So 9 s of traffic could move shards, and so could the backlog after an outage, in which the workers that came back first look busiest.
Now the leader weighs only once it has seen six spans with load, and begins again when most members are overdue. That is 20 to 24 s after a start, where it was 12 to 16. A change in a running pool is followed as fast as before.
The four scenarios have the default dealing again.

## A rolling deploy

The first machine's shards can only go to workers that will stop too, so two moves are the least. These rules were added in turn. The figures are from the state machine and
the planner with simulated workers (`go test ./internal/authority/balance -full -seeds 10 -v`).

| Rule | Moved over twice, of 200,000 | Moved a minute later |
| --- | --- | --- |
| A shard that has moved goes to a worker that has joined since, and one that has moved twice is recalled last | 700 to 1,100 | |
| The same for the leader's moves, and the first leaver's shards wait 150 ms. They had gone to the other workers of its machine | 0 | 2,200 to 13,900 |
| The bound of ten rebalance delays starts anew while departures feed the newcomers | 0 | 0 to 3,100 |

The price was evenness: 40 s after the deploy the busiest worker had up to 1.8 times the mean there, and 2.0 in driftlab, and the last column is a third move for many shards.
We took that for the cost of two moves, and were wrong. A heavy block went to the member with the least weight. That was often one of the last machine's,
whose ordinary blocks had all moved twice, so that it could give up none to make room.

| Rule, added in turn | Seeds over 1.5 times the mean | The worst | Moved a minute later |
| --- | --- | --- | --- |
| None | 2 of 8, after 40 s | 1.82, and 0.88 beside the hot shard | 0 to 3,100 |
| Apply and the leader count a member's twice-moved blocks as a burden when they place a heavy one | 2 of 16, after 30 s | 1.59 | 0 to 970 |
| A quarter of the newcomers are the last to get such blocks, so that some can make room for a shard of 1.47 | 0 of 32 | 1.47 | 0 to 380 |
| A pool with weights never recalls such a block for a difference of under a quarter of a share | 0 of 24 | | None for a third time |

The count of twice-moved blocks is a sample of 32, since an exact one would be another index to keep and to rebuild. With 50 workers, one shard in 10,000 still moved a third time in 2 of 20 seeds, [for another reason](bugs/deploy-moves-a-shard-a-third-time.md).
In driftlab's `balance-deploy` the busiest had 1.50 times the mean from 30 s on, which is that one shard and its noise, and none of 200,000 moved a third time. A deploy with long pauses is rebalanced between its steps, and was not measured.

"Has moved twice" is the top bit of the shard's time of grant, so it takes no memory.

## Neighbours and small pools

Neither needs load. A turn of dealing now takes free blocks at varying steps of about 32. A fixed step would only trade one bad pattern for another.
We guessed that such short steps would stay in the cache. They did for the first deal, but a million orphans took 1.4 to 1.7 s of apply where they had taken 0.4 to 0.5. So pools of over 262,144 blocks still deal adjacent ones.
There, a stretch of shards that are each too light to be noticed can still swamp one worker.

For small pools, a hash in the tie-break would give a random spread: 24 shards on 8 workers often leave one with 6.
The leader moves the odd blocks instead, which gives 3 each.

## 40,000 workers

The mean is then 12 events a second, and over 600 shards were each found to be above it. Each emptied its worker, which moved 23,600 shards in the first 30 s and 5,800 in the next minute, and relieved nobody.
Asking for a 512th of the whole load left 21 heavy blocks, and 883 and 98 moves (`BenchmarkSpan`). Even those take only 1% off their workers. So above 8,192 workers, such blocks are weighed only where two share a worker.

One span's measuring and planning took 42 to 125 ms on a busy machine, or 1 to 3% of a core. It reads the state in 420 steps, of 17 to 23 µs at the median and 77 to 118 at p99.
Half of it is listing the members and matching their labels, which an index in the state could save.

In `harborline` over TLS on 32 cores, three runs of 16 s each way, in turn, show no difference beyond their noise. No shard moved. The profiles are more exact: sampling and planning took 0.4 and 0.6% of the leader's CPU, and 1% in the run that the host disturbed.

| | The leader's µs for an event | p99, ms | Steal, % |
| --- | --- | --- | --- |
| With no measuring or planning | 4.41, 4.77, 4.55 | 17.8, 14.7, 15.4 | 0.35, 0.14, 0.11 |
| With them | 4.77, 4.66, 4.50 | 1,163, 14.6, 15.5 | 10.6, 0.11, 0.19 |

In ten minutes none of the 2 million shards moved, neither in `BenchmarkSpan` nor in driftlab's `balance-large`. That run was starved of CPU for most of its time, and had seven elections.

**The time until all shards are held** had risen from 9.2 s to between 10.3 and 11, and we blamed dealing by load. It has no part in that: without it the time is the same. A profile of the join on ten cores has 233 s of CPU, of which
TLS handshakes take 91 s, and dealing 1.1 s on each server. On 32 cores the workers join at 5,500 a second, so the pool's first deal begins at its limit of 7 s, beside the last handshakes. Those slow the commits, and
the deal's 800 entries went three at a time. Now eight go at a time while nobody appends.

| | All held after, s | Of which dealing |
| --- | --- | --- |
| Three steps, 3 ms apart | 10.7, 9.2, 9.1 | 3.4, 2.0, 1.9 |
| Eight steps, in turn with those | 8.8, 9.2, 8.8 | 1.6, 1.9, 1.5 |
| The same, in the runs above | 8.8, 8.9, 8.6, 8.6, 8.6, and 14.6 with a steal of 10.6% | |

Each second off the limit of 7 s would gain a second, but have a seventh of the shards move again. Handshakes without ML-KEM would save about 20 s of CPU, and weaken every connection. We did neither.

## Renewals beside the appends

Once busy clients sent most renewals as datagrams, `balance-hot-moves` moved no shard at all, and its busiest worker had 2.19 times the mean. Apply takes a session that only datagrams have renewed for half a lease
for one that has lost its connection, and deals it nothing. So at most times none of 50 healthy workers was fit, for dead workers' shards either. No short test noticed, since they all deal before their traffic begins.
A renewal's datagram now says whether its client has a working connection. Sending every other renewal on the connection would have cost a third of the gain, and a door cannot tell by itself, since its end of a dead connection stays open.
The figures of `harborline` above were taken with this fault, so the planner saw only a part of the workers there. With all of them a span takes 25 ms on a quiet machine, which is 0.3% of that leader's CPU.
That bit and its test went again once [healthy clients renewed only on their connections](ten-milliseconds.md).

## A fault that this uncovered

With other shards at other workers, a test of failing shards failed. A shard that was on trial at a second worker went back to the least loaded after its next failure, and
that could be the first. It now stays for its second try.

## A fault of the first version

The whole-node simulation showed one shard that was granted every 17 ms. In a small pool a newcomer could take one block more than its share while an older member lacked one. It was then
asked for that block, and as a newcomer got it again. The first tests only checked that each step of dealing ends, which the pace of recalls ensures even then. `TestRecalledShardsSeldomComeBack` counts such
grants: 27,511 in the first history that had the fault.
