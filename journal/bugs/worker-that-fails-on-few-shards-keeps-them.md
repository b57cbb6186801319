# A handler that waits for ever, or fails on under half of its shards, keeps them

## Found by

A reading of the journal and the code.

## How it showed

Of two workers, one gave one of its four shards back again and again with nothing stored. The pool dealt it to the same worker each
time, though the other could have served it. A consumer whose fixed cost for a page is over a third of the lease gets one event a page.

## Cause

[A failed shard stays where it is](../failing-handlers.md) unless most of its worker's shards fail. A page grows only if the last one had time to spare.

## Fix

It is still open, and no fix has been tried. One idea is to swap a shard with one of another member after some strikes, and to remember
that it has been tried there, so that one bad shard does not go round the fleet.

The service [cannot tell](../progress.md) a handler that waits for ever from one whose source is idle. It can tell a fixed cost from a slow handler
only by [a larger page](../page-sizes.md), which makes a slow one repeat events.

## Cost

None yet.

## Test

The expected failure `record/worker-that-fails-on-one-shard-keeps-it`.

## The first fix missed a young pool

The trial still failed with it. Its leases are 20 s, and a member is tried only once it has lived for one lease. The shard had used its seven strikes
by then, and was reported as failing everywhere without ever having moved. Its last move is now kept while other members are too young.
`TestAShardThatFailsFromTheStartIsStillTriedElsewhere` covers that.
