# A refused partition went on by itself, and skipped the refused items

## Found by

An independent test of the connectors.

## How it showed

NATS lost its writes, and gave the numbers 1 to 5 to new scans. A worker whose cursor was at 3, with no item's checksum, was
refused until the first three aged out. It then stored the last two.

## Cause

A refusal that an outdated server could explain left no trace in the cursor. That was also so for a source that ended before the
cursor.

## Fix

Each sign that the source has gone back now adds `!` to the cursor: an end before it, an item that had been dropped, or a number
that comes again. A `Source` that has been refused also refuses all later calls.

An outdated answer now costs a seek if the last stored item has aged out. Waiting for a second grant to see the same would spare
that, but the evidence can be gone by then. Two shared stories had demanded that such a partition go on, and were replaced.

## Test

`TestNoHistoryOfASourceMakesItsCursorSkip` and `TestASourceThatWasRefusedTakesNothingMore` in `internal/testing/client`, and three
stories in `clients/conformance/testdata/sources.json`, which all four clients follow.
