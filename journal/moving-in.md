# Moving in

## Problem

The page on migrating could not be followed. A stream `scans/0` that was imported by name blocked the pool `scans` for good, a pool's
shards could not be acquired by name, and no cursor could be set without an event. No test ran the page's steps. Now `TestMigrating` does.

## Pausing

A paused pool recalls its blocks in budgeted steps, like any other large change, and its workers stay members. So new workers can be
deployed before the cutover, which is then one command. Pause, resume and retire set one value and share one subject of stamps.
They are not part of `PutPool`, which programs call at every start, and which would then undo an operator's pause.

Retiring can be undone. A final state would block a name for good, which was the complaint.

## Holding a pool's shard by name

The grant goes in the session's holding of named shards, so that it counts toward no share and no recall finds it. A shard's record
has no free byte, so a value of its count of strikes marks it. Refusing a resume while such a grant lasts was the other option.
It would make the cutover wait for a dead importer's lease, and fail on a release that is still on its way. Now only that block waits.

At first, an acquire that was queued at a resume was refused when its shard came free. A random test found two that waited for ever:
the pool had resumed before it recalled their shard. The resume now refuses them itself.

## Adopting streams

The history is filed by shard id, so a stream must keep its id. A pool is a few stretches of adjacent ids, with no stored names.

| Option | Why not |
| --- | --- |
| Copy the events to new shards | As slow as the import, and it changes tokens and times |
| A map between index and id for each adopted stream | No bound on the order of creation. But every door needs the map to find a block's storage set, and 2 million entries would go out with each topology |
| **One extent for each stretch of adjacent ids** | Chosen. Names, dealing and placement work as they are |

The price is the cluster's bound of 16,384 extents. Streams that were created in the order of their numbers take one, and any 16,000
fit in any order. More than that in a random order are refused. A pool that is created paused, before the import, has no such limit.
Adoption looks at every named stream in one log entry, so appends wait for that once.

An adopted stream goes to its block's slot, so that a block stays in one storage set. That is recorded as a move of slots: reads look
in the old set too, and no feed passes that index in one set before the others.

In a pool with partitions, events carry the block's token. The blocks' tokens therefore start above those of all adopted streams. What a
stream's last own token stored is recorded when the block first appends to it, since 2 million ranges would not fit in one verdict.
