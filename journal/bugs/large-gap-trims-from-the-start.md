# A loss of more than 524,288 unsealed events trimmed a stream from its start

## Found by

An independent test of the repairs.

## How it showed

A set lost 600,000 unsealed events of one stream. `set accept-loss --accept-risk` also trimmed the 100 sealed events before them. With 400,000 it left a gap.

## Cause

Each lost number's mark was an append of its own, and all went into one bundle's stand-in, which must fit in a frame.

## Fix

Up to 4,096 marks share an append, so a stand-in holds over six million. Those that do not fit go into the window's earlier lost bundles. The last bundle always gets a mark, so that every feed meets the gap. A loss of 7,000,000 events left a gap on real processes.

If the lost bundles that may have held its events have no room left, the command [is refused](lost-run-of-a-moved-stream-deletes-its-earlier-events.md).

## Cost

None.

## Test

`TestALargeGapIsSpreadOverTheLostBundles` in `internal/authority/controller`.
