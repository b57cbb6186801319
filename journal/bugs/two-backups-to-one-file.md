# Of two backups to one new file, the later replaced the earlier

## Found by

An independent test of the operator's tools, by reading the code.

## How it showed

Both commands succeeded, though a backup is meant to replace nothing.

## Cause

The command looked for the file only when it began, and ended with a plain rename.

## Fix

It ends with `disk.RenameNew`, so the later one fails.

## Cost

One listing of the folder.

## Test

`TestABackupDoesNotReplaceOneThatEndedMeanwhile` in `internal/cli`.
