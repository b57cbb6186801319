# A read with no mark skipped events at a trim point

## Found by

An independent test of the fix for [reads with no mark](read-with-no-mark-skips-events-after-a-recovery.md).

## How it showed

A reader had saved the number 4. A recovery lost the events 2 and 3, others took their numbers, and the stream was trimmed before 4. The read from 4 was not refused.

## Cause

A read from the first event that is kept was taken for a read from the start.

## Fix

Only a read from 1, or with no number, is one from the start.

## Cost

Nothing says whether the trimmed events lay before the fork. So in a cluster that has been recovered or restored, a reader that goes on at the number
which a trim has left needs a mark too, or the mark `any`.

## Test

The conformance rule `ARecoveryEndsLeasesAndTellsReaders`.
