# A repaired run was still read from its damaged file

## Found by

`TestDamagedAndMissingRunsAreRepaired`, which failed once on a busy machine.

## How it showed

Every file on the node's disk was sound, and a read was still refused for a bad checksum. No read got wrong bytes.

## Cause

A peer's copy of a run has the same name as the damaged one, and the catalog keeps files open by name. It renamed the copy, synced the folder, and only then dropped the open file.
Reads in between used the damaged file. If the sync failed, the open file was never dropped: the repairer opened the new file, found it sound and stopped, and reads failed until
the node restarted or the file fell out of the cache.

## Fix

The catalog drops the open file before the rename, and keeps none of that name until the rename has returned.

## Failed attempts

The test's wait was first made to last until a read succeeded, on the guess that the moment was harmless. That missed the failed sync, and has been undone.
Dropping the file just after the rename would leave a shorter moment, and holding the cache's lock through the rename would stop all reads behind a slow disk.

## Cost

An installation takes the cache's lock twice more for each run.

## Test

`TestADamagedFileIsNotReadOnceItsRepairHasItsName` reads just before and just after the rename, and after a failed sync.
