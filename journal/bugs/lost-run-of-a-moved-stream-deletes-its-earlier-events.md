# One lost run costs a stream its earlier events if it moved during that run

## Found by

An independent test of the fixes of storage.

## How it showed

`set accept-loss` trimmed each such stream from its start, though its first events were sound in the other set. The dry
run did list that.

## Cause

The last loop of `placesFor` judges the order of two sets' pieces by their extents, which overlap, and so finds no place
for a gap.

## Fix

It is still open, and no fix has been tried. The lead is to read the log indexes of the events on both sides of the gap,
and to date the gap between them.

## Cost

None yet.

## Test

The expected failure `repairs/lost-run-of-a-moved-stream-deletes-its-earlier-events`.
