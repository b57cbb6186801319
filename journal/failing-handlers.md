# A worker whose handlers fail

## Problem

A shard that is released unasked rests, and is then dealt to the least loaded member, which is the one that released it. That keeps
one bad shard from going round the fleet. But a live worker that could not reach its source kept its whole share for ever.

## Options

| Option | Why not |
| --- | --- |
| Deal a failed shard to another member | The failing worker is then the least loaded, and rebalancing feeds it healthy shards without end |
| The client leaves the pool after some failures | It cannot tell its own fault from everyone's, so an outage of the source would empty the pool. Each client would need the rule too |
| **The service puts the worker on probation** | Chosen. It sees all members, and [probation](sick-workers.md) already ends early if nobody else can take the shards |

A member is *failing* if most of a sample of 16 of its shards have lately come back with nothing stored. It goes on probation at a shard's
third strike, and only if some established member with room is not failing. A fault that all share has shown in all by the third strike, so
then nothing moves. Nothing is recalled: the worker keeps what it can serve, and what it gives back goes to others.

Nothing but a trial shows that the worker is well again, and each trial holds up a share for about a second. So the probation doubles
from 15 s to 8 minutes.

The Go client waits before it calls a handler that failed, for up to 30 s, and it held the lease meanwhile. That wait now lapses
when the token shows that another worker has had the shard. Otherwise each trial would have been eight times as long as the last.

## Result

Four workers and 12 shards in the state machine, for 600 s, looked at each second:

| What fails | The shards are | For |
| --- | --- | --- |
| One worker | 0, 4, 4, 4 | 595 s |
| Three workers | 0, 0, 0, 12 | 595 s |
| Every worker, or one shard everywhere | 3, 3, 3, 3 | 600 s |

## A worker that fails on a few shards

At first such a worker was taken for one with bad shards, and kept them. One shard in fifty could then store nothing for good.

From version 5 the shard is tried elsewhere. At its third, fifth and seventh strike, its block goes to the member with the next
higher session id that is not failing. The ninth strike, about 25 s after the first, marks it as failing everywhere.

| Question | Options | Chosen |
| --- | --- | --- |
| Where it goes | The least loaded other member: two would pass it back and forth. A random place in the heap: the heap's order differs after a snapshot | The next session id, which needs no new state |
| Evenness | The new holder has one too many, and rebalancing takes its latest shard, which would send the same one back | The shard goes to the other end of its holder's list, so a healthy one goes back in its place |
| A shard that fails everywhere | Moving it for ever costs a healthy shard's handover every 25 s, and a source can fail for a large part of the pool | It stays, but for one move in 32 grants, in case the fault has become the worker's |
| Counting them | A walk over two million shards for each status holds up apply. Counting the resting ones flickers | A counter for each pool, and a timer that clears the mark once a grant has lasted a minute |
| The cluster's health | "Degraded" would make `status --wait`, and so every rolling restart, hang on one bad item | A line of its own in the status, a metric and an alert |

In the state machine, a shard that fails at one worker settles at another within 3 s and keeps its token. One that fails everywhere
causes no grant of another shard in the five minutes after it is marked.

**What is left.** If a worker has only one shard, that is most of its shards, so it goes on probation and the shard's strikes are cleared.
A bad shard then moves, but is never reported. Keeping the strikes would let a broken worker mark a sound shard in its next trial.
The status only counts the shards. `pool describe` names them, by a walk that it takes in short steps, and only if the count is not 0.
