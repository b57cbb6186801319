# A worker that crashes in a loop

## Problem

Three sound workers shared 12 shards, and a fourth died 0.2 s after each start. Some shards had no living holder for as long as that went on.
A dead session looks fit for half a lease, and a new one holds nothing. So when one session ended, its shards went to the least loaded member,
which was a later session of the same worker.

## Options

All but the last were rejected on paper.

| Option | Why not |
| --- | --- |
| Back off by the worker's label | The default label has the process id, and any label may be shared |
| Every newcomer waits | Slows every deploy and every scale-up, for a rare fault |
| Trust a member once it has lived for a while | A worker that dies of its work lives for as long as it is idle |
| Mark orphaned shards, and give them to old members | Needs a second set of free blocks, and rebalancing would still feed the dead sessions |
| **Probation, only after a young member has fallen silent** | Chosen |

A member that becomes overdue within three leases of joining makes the pool wary for six. Whoever joins then gets nothing until it has renewed for
one and a half leases, by which time its predecessor's shards have gone to others. A wary pool recalls shards from all over a member's list. Otherwise a worker that
passes probation and dies of its work would take the same ones each time.

Probation must not pile the pool on a few members. It ends at once if no established member is left or none has room, and after half a lease if
those on probation are the majority.

## Figures

The case above, with real processes and a lease of 2 s: the longest wait of any shard was 1.5 s, where it had been over 10 s.

`TestACrashLoopStarvesNoShard` tries 81 mixes of lifetime, restart pause and number of sound workers, for 30 leases each. No shard waits for more than 2.5 leases.
It found one mistake. With one sound worker and a lifetime of 9 s, a dead session and its successor made a "majority", and a shard waited for 60 s. The member no longer counts itself.

## What it costs

A sound worker that joins a wary pool is idle for about two leases. That includes a zone that was cut off within three leases of its start.
A worker that lives but whose handlers always fail still keeps its share: see [dealing](pool-dealing.md).
