# The door's queue as a pure core, with one credit and one window

## Problem

Thirteen mechanisms slowed a writer, each added for one overload. The queue knew connections' outboxes, so datagrams could not use it. It kept an estimate of each connection's use, which repeated one that the client had
gained since, and touched that cold memory for every answer. And a flow had at most 3.5 MiB in each round trip, so with servers 80 ms apart one shard took 48,000 to 197,000 events/s.

## The queue

`core` in `door/bundler` makes every decision, with no clock, lock or goroutine, so its random test replays from a seed. `queue` adds those three. A transport embeds an `Account` in the memory that it has
for a client anyway, gathers what it reads in an `Intake`, and gets all of a bundle's answers in one call.

| Question | Options | Chosen |
| --- | --- | --- |
| How answers leave | A call for each sender and then a flush, or one call with all | One call. The transport needs no lock around its batch, and can fetch its clients' memory ahead |
| When the credit is told | When it changes, or in every answer | Always, for 15 bytes. The door remembers nothing that it has told, so an answer may be lost or overtaken |
| Where a sender's count lies | A table in the queue, or the sender's own memory | The sender's. An idle one costs the queue nothing, and needs no closing |

`BenchmarkLoneAppendsOfACrowd` sends single events from 40,000 senders at random. On one core of a shared EPYC, parsing, queueing and answering took **0.29 µs an append, and 0.61 µs with packing,** with no allocation.
Half of the 0.29 is the first touch of the sender, which a transport has paid for already. Its events repeat from bundle to bundle, and so flatter the packing: the lab's took 1.1 µs each on a slower processor.
The old queue was not timed in this way.

## What went, and what does its job

| Mechanism | Now |
| --- | --- |
| The door's estimate of each connection's use, and doubling its credit | The client's window follows use and doubles. The credit is one number for a set: what is free, and at least an even share |
| Cutting credit before any answer | The window is already no more than 1.5 s of what was stored, and the refusal bounds the rest |
| A bound on tiny events | The client now counts 32 bytes for each event, as the door does. Its window holds 110,000 empty events, where it held 3.6 million. Other clients met only the door's budget, which is a million, so the door's bound of 65,536 was later put back |
| Two leaky buckets, and a timer to look at them again | One brake: a bundle is followed by the time that it takes at the lower of the two rates, as they are now. The models of sealing and merging keep their bounds |
| The client's second window, which refusals halved | A refusal halves the one window. It then doubles in each round trip, where it grew by a quarter |
| Four sizes in the door | One budget of 32 MiB. Past it, a sender with twice the credit is refused, and at four times it all are |

These went in one step, checked by the simulation and the tests of real clusters, so we cannot say what each did alone.

**The brake cannot become credit,** as we had planned. A client may always have one batch in flight, and 40,000 batches in each round trip of 2 ms are 5 GB/s. The Python and TypeScript clients know no credit at all.

Go clients of 038032ff take at most 4 MiB of the credit, and have a window of their own. In a crowd they now start a surge with more credit than before.

## Bandwidth times delay

A flow may have 3.5 MiB pending, and three times its present rate over its quickest answer besides, up to 32 MiB.

| Option | |
| --- | --- |
| 32 MiB for all | One flood nearby would put ten times as much in its neighbours' way |
| 100 MB/s times the distance | It needs no estimate. But the distance is unknown at first, and a thin link would get a second of queue |
| Twice the rate | In the unit test at 320 ms, it had not reached 49 MB/s after 6 s |
| **Three times the rate** | It had. A flood then waits up to three round trips in place of one |

One flooded shard, with three servers in sites 80 ms apart, in thousands of events a second. Each figure is one run on a busy machine, with data on tmpfs. The earlier ones had four cores, and the later ones a share of fifteen.

| Client | Round trips | 038032ff | Now |
| --- | --- | --- | --- |
| At the leader's door, set 0 and set 1 | 1, 2 | 197, 108 | 474, 486 |
| At a follower's | 2, 3 | 103, 72 | 476, 429 |
| A new client at a door in another site, in its fifth second | 3, 3 or 4 | 72, 48 | 199, 188 |

The last row is probably still opening its window, which takes a dozen waits from 64 KiB. Opening it by the rate of one flight would be quicker, but a link that lets a burst through would then get half a minute of appends.
