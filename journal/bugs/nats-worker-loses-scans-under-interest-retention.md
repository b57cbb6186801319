# The NATS worker lost scans of a stream with interest retention

## Found by

An independent test of the connectors.

## How it showed

NATS deleted each message as it delivered it, so a worker that was frozen and killed lost two confirmed scans.

## Cause

The worker acknowledges nothing, and did not look at the stream's retention policy.

## Fix

It refuses any policy but `limits`, before it creates a consumer.

## Test

`TestAStreamThatDeletesWhatItDeliversIsRefused` in `examples/nats`.
