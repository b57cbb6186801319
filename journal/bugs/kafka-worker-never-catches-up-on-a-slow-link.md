# The Kafka worker never caught up on a slow link

## Found by

An independent test of the clients and connectors.

## How it showed

At 400 kbit/s, a backlog of 1.5 MB was never stored.

## Cause

The worker gave up after 15 s with no whole batch, and the Kafka client has a fixed time for each fetch too.

## Fix

A fetch counts as progress for as long as the bytes of its records arrive.

## Cost

None.

## Test

`TestAFetchMayBeSlowWhileItsBytesArrive` in examples/kafka.
