# A backup that took a new cut kept erased events, and no backup was marked

## Found by

An independent test of backups and restores.

## How it showed

The first backup was paused, its server restarted, and a stream was erased. The backup went on from a new cut, and kept a run with the erased event. Nothing was marked.

## Cause

As for [a killed backup](killed-backup-keeps-erased-events-unmarked.md): a try's runs count for the next.

## Fix

The same.

## Cost

None.

## Test

`TestErasedEventsOfAnUnfinishedBackupAreMarkedUntilTheyAreGone` in `internal/testing/operations`.
