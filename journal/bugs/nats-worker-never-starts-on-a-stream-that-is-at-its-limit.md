# The NATS worker never started on a stream that was at its limit

## Found by

An independent test of the connectors.

## How it showed

On full streams that took 1,000 messages a second, every partition of a new pool failed for good with `ErrSourceChanged`.

## Cause

The first grant saved the oldest number as its place, and that message went before the reader was open.

## Fix

Until a source that began with no cursor has stored an item, `Check` moves its place to the oldest that is kept, but not past the
end that it first saw. `Send` alone never moves it forward, since a reader that starts at the wrong place would then skip kept
items in silence. All four clients do so.

## Test

`TestTheFirstGrantStartsThoughTheOldestScansGo` in `examples/nats`, and two stories in
`clients/conformance/testdata/sources.json`, which all four clients follow.
