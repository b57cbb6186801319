# Saves, blocks and groups in Python and TypeScript

Both clients told an append's outcome from the stream's numbers. A save takes no number, and a block has none, so they now count the
calls made under a lease. A batch knows how many calls it completes, and a flush waits for a count. One outbox thus serves all three kinds.

- **A save is numbered when it is first sent,** and not when it is made. Until then later sends join it: a cursor replaces its cursor, and events make
  it an ordinary batch. So a source that drops most items costs one save for each request, and a block's saves have no gap.
- **A block and a share wrap a lease,** and do not extend it, so that their types offer no call that the service would refuse.
- **A share saves when the loop asks for the next page.** A body that breaks or fails never asks, so the generator needs no other signal.

## Turns of the event loop

Python's `send` already gave the event loop a turn every 2 ms. A `flush` with nothing pending, and a read within a page, never did, so a
loop of either could keep a session from being renewed. All three now use one `Slice`, which reads the real clock rather than the lease's.

## Clocks at a wrong rate

The fault rules for blocks and groups run their workers at 0.9 and 1.1 times real time. Waiting for a second holder would not catch a client
that ignored the drift bound: it would hold for 1.11 leases, and the service waits for 1.1 and 250 ms. So a rule of its own cuts a slow
client off, and asks after exactly one lease.

## A stop that gave up too soon

At a load average of 1,000 on 32 cores, a TypeScript worker's stop in the fault rule said that the cluster was out of reach. All three clients
looked once in each lease whether they were suspended at that instant, so one late renewal was enough. They now also need a whole lease in which
no renewal came in time. We cannot tell whether that run had such a lease too.
