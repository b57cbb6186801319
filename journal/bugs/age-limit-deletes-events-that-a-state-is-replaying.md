# An age limit deleted the events from which a worker was building its first state

## Found by

An independent test of inboxes, states and retention.

## How it showed

A new pool was moved to the end of its inbox. While its worker replayed the history into its state, the age limit deleted all 50,000 events.

## Cause

The worker stored its cursor before the replay, and its first snapshot only afterward. It also went on without a snapshot if another worker held the stream.

## Fix

The Go and Java clients store the new state before they replay or handle an event, and wait until they can. They store the cursor only after the replay.

## Cost

A block's first grant writes one more snapshot. Clients of 0.7 keep the fault.

## Test

`TestAStateCountsBeforeItsFirstReplay` and `TestNoReaderIsPassedUnlessACommandIsForced` in `internal/testing/nodesim`. Java's `StateIT` has `aNewStateIsStoredBeforeItsReplay`.
