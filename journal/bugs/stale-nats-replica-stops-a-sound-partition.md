# A NATS replica that was behind stopped a sound partition for good

## Found by

An independent test of the connectors, on a real NATS cluster.

## How it showed

One of a stream's three replicas was down while two messages were published, stored and dropped by age. Then the others
went down, and it came back first. The worker said that NATS had lost items, and every later grant failed although NATS
was whole again.

## Cause

JetStream lets a replica answer from its own state while the stream has no leader. The example took that answer for the
truth, and [the mark in the cursor](refused-source-is-resumed-in-silence.md) can be cleared only by an item that had
gone.

## Fix

The example fails its handler with a plain error if a replicated stream names no leader, so the next grant asks again.

## Cost

None.

What is left, by reading: a deposed leader of NATS or Kafka still names itself, and may give an old end. That stops the
partition with `ErrSourceChanged` only if the last stored item has also been dropped by the next grant. No item is
skipped, and `pool seek` ends it.

## Test

`TestAReplicaWithNoLeaderIsNotBelieved` in `examples/nats`.
