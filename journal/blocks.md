# Blocks: one lease and one position for many shards

## Problem

A new user fed a pool from NATS. The source had a few partitions and the pool many shards, so the README's worker replayed a whole partition
for each shard, and read 2,560,000 items to store 40,000. Regrouping a block's leases by hand took 129 lines. A cursor could not move without an event,
so one idle shard made every takeover replay from the start. And a block had at most 4,096 shards, where 2 million over 64 partitions need 31,250.

Taking the highest of the shards' cursors would be wrong, since appends to different shards can be stored in any order. A position is true only if
all before it is stored and nothing after it. So a batch across shards and its position must be one decision.

## What holds the lease

These were compared on paper.

| Option | Why not |
| --- | --- |
| A lease for each shard, and a chain of ordinary appends that count together | A handover is 31,250 grants, changes and releases. Each lease can end by itself, so the client must assemble blocks and handle partial ones. The door must keep a chain in one bundle |
| The first shard's lease stands for the block | That stream's numbers and cursor would mean two things |
| The block is a stream with one event for each batch | Numbering and settling come free, but every feed would deliver those events |
| **The block is a shard of an inner pool, with no events** | Chosen |

Dealing, recalls, probation, tokens and the client's rules for a lease then needed no change. Dealing 2 million shards takes 64 grants, and a grant
is the same size for any block. The cost is that a pool is of one kind for good, and that blocks show in lists of shards.

## Who numbers the events

An ordinary append carries its numbers, which is what makes a retry safe. For a block that would put 31,250 numbers in each grant, and the bookkeeping in
every language's client. Instead the batch has one number under its token, and apply numbers the events. The bundle is stored before that, so the verdict carries
each part's shard id and first number, about 5 bytes. They count toward the bound on what voters keep of a window.

The batch is one head whose count is 0, with its parts coded where the cursor goes. So it has one place in one bundle and one answer, and the door's
batching, push-back and routing to a set did not change. A field for the batch's number would have made every parsed head 72 bytes instead of 64.
The 4 spare bytes would last one day at 50,000 batches a second.

## A cursor with no event

It is the same message without parts. It cannot use a stream number, which would leave a gap, and comparing only the stream's next number would let a late
copy undo a later save. So saves have their own count, in a side table, since the shard's record fills its cache line. A plain save may be overtaken, and then
counts as stored. Making appends wait for earlier saves would have put the count in every head.

Review found one trap. A repeated HTTP append is compared with the stream's latest cursor, which a save may now have replaced. The state remembers where the last save was made.

## The fate of a batch

The next holder's cursor tells it only until that holder stores more. So a token's ended range, which the runs keep for good, also has the number of its last save.
Ranges with no save are coded as before. Over HTTP the state keeps a checksum of the latest save only. A repeat of an earlier one is answered "trimmed", as an append is that can no longer be compared.

## Figures

Before and after, in turn five times, on a 32-core machine with a load average of 30 to 60. The ranges overlap, and differences under about 10% cannot be seen at that load.

| An ordinary append, median and range in ns | Before | After |
| --- | --- | --- |
| The holder: bind and ack | 156 (121 to 163) | 137 (130 to 152) |
| Apply, over 2 million shards | 212 (188 to 255) | 226 (201 to 261) |
| Client to one server in the same process | 1,032 (876 to 1,329) | 946 (718 to 1,369) |

Its bytes on the wire, in a bundle and in a run are unchanged. In the last setup, a block's item spread over 31,250 shards takes 1,590 ns with a batch for each, and 1,050 ns in batches of 100.
An ordinary append to one shard took 1,020 ns in that run.

Each example's test stored about 330,000 scans over 8 blocks of 31,250 shards, through a kill, a pause, a stopped leader and a shutdown. Blocks were taken up 28 times, each time just after the last stored scan.

## What the checks catch

In the whole-node simulation a block's cursor lists where each of its streams stands, so the existing readers and checker judge them. It catches a batch that skips another (seed 17) and a repeat that is applied again (seed 1).
A forgotten count of saves passed 100 seeds: it needs a lost answer, a lost lease and a new grant, in that order. `TestALostBlockLearnsTheFateOfEachBatch` arranges just that.
