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

From cluster version 6, a drain records where every stream ends, and the cut goes by the earlier of the two records. That costs 16 bytes a
stream on each server, until the set stores an event again or is removed. We first meant to take the ends from the set's verdicts, but those
have no numbers.

A stream that leaves an absent set through `set add`, with no drain before, has no such record. Its run is then still set aside whole, and
the status names it.

## Test

`TestASetThatWasAwayBeforeALateHaltKeepsItsRuns` in `internal/server`.
