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

A worker that fails on fewer than half of its shards is taken for one with bad shards, and keeps them.
