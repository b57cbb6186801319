# A restore took whatever a backup of 3835a9c lacked as trimmed

## Found by

A comparison of the manual with the changelog.

## How it showed

A backup of version 2 whose state keeps events 5 to 40, and whose runs end at 20, restored with no flag and exit code 0. The stream then began at 41, so the sound events 5 to 20 were deleted too.
That backup was built in a test. With the real 3835a9c, we removed one run from every server, as its bug at a restart does. Its backup then never ended, so it wrote no such file. We have not shown that it could not write one in another way.

## Cause

Every known hole in such a backup came from a trim. But 3835a9c could also lose events that were never trimmed, and it did not check its backups for holes. The two cases leave the same bytes.

## Fix

Such a backup is treated as any other: the restore lists the streams and stops, unless it is given `--accept-loss`.

## Cost

An old backup during which events were trimmed may now need `--accept-loss`.

## Test

`TestARestoreFitsTheRunsToEachOtherAndToTheState` in `internal/backup`, whose case of a released backup's hole must now be refused.
