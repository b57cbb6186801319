# Restoring an older backup took the mark off backups with erased events

## Found by

An independent test of the fix.

## How it showed

After two erasures and a restore of a backup from between them, the backups that held erased events lost their mark, and
the clean one gained it. No release had this bug.

## Cause

[The fix for restored erasures](restore-forgets-the-erasure.md) followed one erasure at a time, and passed over the
later one while it looked for the restored one.

## Fix

The list keeps a cluster's own latest erasure and the restored ones apart.

## Cost

None.

## Test

`TestRestoringAnOlderBackupUnmarksNone`.
