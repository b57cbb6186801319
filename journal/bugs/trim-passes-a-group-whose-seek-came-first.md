# A trim passed a group whose seek came first

## Found by

An independent test of the changes to retention, before they were released.

## How it showed

An unforced trim and a seek to the start were sent at once. Both succeeded, and the group stopped at the trim, in 47 of 120 rounds. Neither order of the two gives that.

## Cause

Nothing tied a logged trim to the state that its guard had judged.

## Fix

From version 8 the state counts seeks. The guard reads that count first, the door logs it with the trim, and apply answers `SUPERSEDED` if it has changed. The Go client then sends the trim again, and it is judged anew. The command line now forces a trim only if it is told to.

A rule needs none of this. Its trims come after it, so a seek that overtakes it has the same outcome as one that follows it.

## Cost

A trim with no stamp gets `UNAVAILABLE` if any seek overtakes it, and must be sent again. The command line's trim is judged twice. Before `upgrade finish`, the race remains, as in 0.7.0.

## Test

`TestATrimAndASeekThatRaceStopNoGroup` in `internal/testing/nodesim`.
