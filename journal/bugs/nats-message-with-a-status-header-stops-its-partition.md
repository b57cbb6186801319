# A NATS message with a header named Status stopped its partition

## Found by

An independent test of the connectors.

## How it showed

After a message with `Status: delivered` and no payload, every grant failed, and said that a message had been lost on its way.

## Cause

The iterator of nats.go takes such a message for a notice from the server, and drops it.

## Fix

The worker sends its own pulls, and tells a notice by its lack of a reply subject. A pull that NATS refuses now gives the server's
reason. The next pull is sent when the last is used up, which costs a round trip for each 500 messages. Fetching a missing message
by its number would not have been enough, since the status 400 ends the iterator.

## Test

`TestAHeaderNamedStatusStopsNothing` in `examples/nats`.
