# A killed backup left erased events, and no backup was marked

## Found by

A reading of the journal, and then an independent test on real processes.

## How it showed

The first backup was killed once it had stored a run. After a trim, an erasure, a backup and `prune --keep 7`, a file held the erased bytes, and `backups list` marked nothing.

## Cause

The next backup reuses a killed one's runs, and only a backup from before the erasure was marked. A prune does nothing while there are fewer backups than it is to keep.

## Fix

If the repository has runs from before the erasure, the oldest backup is marked too. A prune that has removed all erased events stores an empty mark that ends this, for the runs that it has left in use. So an interrupted prune leaves the backup marked.
Pruning while there are too few backups was no fix, since it can hide a slow backup that is one to keep.

## Cost

One empty object. After the upgrade, a repository that has had an erasure may show its oldest backup as marked until the next prune.

## Test

`TestErasedEventsOfAnUnfinishedBackupAreMarkedUntilTheyAreGone` in `internal/testing/operations`.
