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

Gaps and the marks of trims go only into pieces [during which the stream was in that
set](lost-run-of-a-moved-stream-deletes-its-earlier-events.md).

It was also suspected that a resumed feed does not report a gap that has since been trimmed. Neither a reading of the
code nor a test has shown that, for a lost run or lost bundles, before or after the space is freed.

## Cost

None.

## Test

`TestAFeedReportsTheGapOfAStreamThatMovedBeforeItGoesOn` and `TestAResumedFeedReportsAGapThatHasSinceBeenTrimmed` in
`internal/server`.
