# After a restore, backups from before an erasure were not marked

## Found by

An independent test of backups and restores.

## How it showed

A cluster was backed up to a repository, erased a stream, and was restored from a later file. After the new cluster's `backup --full`, the first backup was not marked, and it restored the erased event.

## Cause

A restore cleared the erasure from the state, so only a backup of the old cluster in the same repository could tell of it.

## Fix

A restore records the erasure's log index in the new state, and each backup's manifest carries it. Backups of earlier chains are marked until one of them knows of that erasure, and a prune deletes their old versions.
Keeping the erasure itself as a finished one would have made every restored node go through its runs again.

## Cost

One field in the snapshot, which only a restored cluster has, and one in the manifest, which earlier releases ignore.

## Test

`TestARestoredClusterRemembersAnErasureForItsBackups` in `internal/testing/operations`.
