# A feed gives events from beyond a gap before it reports the gap

## Found by

An independent test of readers.

## How it showed

A stream lost events 4 to 6 in one set, and then moved to another. After `set accept-loss`, a consumer got event 7 just
after event 3, and was told of the gap on a later page. No release had this bug.

## Cause

`placesFor` takes any lost bundle of a set that has ever held the stream, so the marks go into one from after the move.
A round of the feed relies on a stream being in one set. `survey.mark` makes the same mistake.

## Fix

It is still open, and no fix has been tried. The lead is to leave out a piece unless the stream belonged to that set at
its index.

## Cost

None yet.

## Test

The expected failure `repairs/feed-jumps-a-gap-of-a-stream-that-moved`.
