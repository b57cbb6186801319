# A group that was moved to a time went back to a clock step that had no event

## Found by

An independent test of readers.

## How it showed

The leader's clock was a day ahead for 5 s, while an idle consumer saved its position. Every later `group seek --since`
then gave all events since that step. No release had this bug.

## Cause

The state noted the time label of every entry with appends, even if it stored no event. The search stops at the first
stretch that has a label which is late enough, since its events may have been trimmed.

## Fix

Only an entry that stores an event has its label noted.

## Cost

None. It changes a rule of version 4.

## Test

`TestAClockStepDuringWhichNothingWasStoredMovesNoGroup`.
