# The NATS example stalled for a minute when one node of a NATS cluster restarted

## Found by

An independent test of the clients.

## How it showed

The node that had the worker's consumer restarted. The worker kept its block and logged nothing, and new scans were stored 53 s late.

## Cause

In a cluster, a consumer in memory comes back empty, without the worker's request for messages. The example looked only for a delivery that had been sent and lost.

## Fix

The handler now also fails if the consumer has forgotten its deliveries, or has had messages pending for 5 s without sending one. The next grant makes a new consumer.

## Cost

Such a restart still pauses a partition for up to 10 s.

## Test

`TestAConsumerThatCameBackEmptyFailsTheHandler` in `examples/nats`.
