# A rotation by count deleted every backup

## Found by

An independent test of restores.

## How it showed

A timer that kept a folder's two newest files deleted each backup that it had just taken. No release had this fault.

## Cause

Each backup ended by [renewing the folder's two marks](cleaning-old-backup-files-stops-the-timer.md), which made them the newest files.

## Fix

The marks are dated just before the backup, and only once it has succeeded. Renewing them first would have let a failed backup push out the last good one. A user who does not own the marks sets them to the present, and moves the backup's time past theirs.

## Cost

A rotation that counts the marks keeps up to two backups fewer, so the changelog has an upgrade step. One that keeps a single file deletes the id, and the next backup is refused.

## Test

`TestAFoldersMarksAreOlderThanItsNewestBackup` in `internal/testing/operations`. No test has marks of another user.
