# The NATS example overflowed its connection, and left consumers behind

## Found by

Trying the example with a backlog, and with a limit on consumers.

## How it showed

With 64 partitions and 600 messages of 8 kB waiting in each, NATS dropped the worker as a slow consumer. With `max_consumers` 2, the third start stored nothing for 83 s.

## Cause

Each partition asked for 500 messages of any size, on one shared connection, for which NATS buffers 64 MiB. Each grant's consumer stayed for a minute.

## Fix

A pull is bounded to twice the largest message. That alone is not enough for 64 partitions, so each grant also has its own connection, as in Kafka's example.
A handler deletes its consumer, and a dead worker's goes after 15 s, or sooner if the stream demands it.

## Cost

A connection for each partition. A worker that cannot reach NATS now fails its handlers, where it used to exit at its start.

## Test

`TestAWorkerLeavesNoConsumerBehind` in `examples/nats`. The overflow takes 300 MB of messages to show, and was checked by hand.
