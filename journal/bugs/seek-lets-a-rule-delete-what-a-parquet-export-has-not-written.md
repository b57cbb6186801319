# A group's seek let a rule delete what a Parquet export had not written

## Found by

An independent test of leads that had never been tried.

## How it showed

The group of a stopped export was moved to the present. The rule that waited for it deleted 100 events that no file had.

## Cause

Retention took a seek for a position that the consumer had reached, but a consumer with its own position ignores seeks.

## Fix

A share has passed nothing until its consumer has saved a position. One that waits for a time in the future now counts as having reached the present, where it held retention up.

## Cost

A seek of a stopped group releases no events.

## Test

`TestAGroupsSeekCountsOnlyOnceItsConsumerHasSavedAPosition` and `TestNoReaderIsPassedUnlessACommandIsForced` in `internal/testing/nodesim`.
