# A late halt cost another stream the events that both histories had

## Found by

An independent test of the suspicions that the journal had recorded.

## How it showed

The lost history had trimmed and erased one stream. On old images, the operator drained the absent set, and that stream went on elsewhere.
After the halt and the recovery, a second stream of the same run could not be read.

## Cause

The cut knew the streams' ends only as of the recovery. It could not tell how many of the freed events the log still counted, so it set the
whole run aside.

## Fix

From cluster version 6, a set that loses slots records where every stream ends, and the cut goes by the earlier of the two records. That costs
16 bytes a stream on each server, until the set stores an event again or is removed. The entry that moves the slots also visits every stream once. We
first meant to take the ends from the set's verdicts, but those have no numbers.

A drain always makes the record. `set add` leaves it out if the streams times the sets exceed 8 million, to keep the snapshots bounded. The run is then
still set aside whole, and the status names it.

## Test

`TestASetThatWasAwayBeforeALateHaltKeepsItsRuns` in `internal/server`.
