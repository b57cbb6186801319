# Backups built on a file that the store could not read

## Found by

An independent test of archives and restores.

## How it showed

A store that checks its own checksums answered 500 for one file. Every later backup was listed, the command failed each time, and none could be restored.

## Cause

A new chain began only after wrong or missing bytes, and such a store gives neither.

## Fix

A backup also begins a new chain if a run of the old one fails all its tries while the repository can still be listed. `isDamage` was left as it is, since it lets a prune delete files.

## Cost

A store whose reads fail for a while may cause a needless full backup.

## Test

`TestABackupDoesNotBuildOnARunThatTheStoreRefusesToRead` in `internal/testing/operations`.
