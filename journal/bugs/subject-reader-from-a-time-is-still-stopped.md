# A recovery still stopped a subject's reader that had begun at a time

## Found by

An independent test of [the earlier fix](subject-reader-is-told-it-had-lost-events.md), in all four clients.

## How it showed

A recovery lost an event of another subject that had been in the read's first page. The reader was told to discard events that it had never received.

## Cause

The first pages of a read from a time have all subjects, and the clients noted their last event before they filtered them.

## Fix

Only events of the subject count as received. A reader that is still waiting for its time to come is stopped as before, like one of all subjects.

## Cost

None.

## Test

`ARecoveryEndsLeasesAndTellsReaders` in clients/conformance, for all four clients. It was seen to fail without the fix in Go.
