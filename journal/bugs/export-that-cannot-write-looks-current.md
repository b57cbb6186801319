# A Parquet export that could write no file looked current

## Found by

A trial of the unreleased feature on real programs.

## How it showed

The folder took no more writes. For 70 s the group's lag stayed under a second and no share counted as failing. An age limit of 30 s was accepted, and deleted 335 events that no file had.

## Cause

The group's position was saved as soon as a page was in the open file. Each retry read up to the present again, and its saves counted as progress.

## Fix

`PageOptions.Durable` lets a consumer say which position to save. The export saves one only when a file has been stored, or while none is open. Its own estimate of the lag is gone.

## Test

`TestAShareWhoseFilesCannotBeWrittenCountsAsFailing` and `TestTheGroupSavesNoPositionPastTheEventsOfAnOpenFile` in `cmd/driftproof-export`, each of which failed without the fix.
