# Failed syncs used up a storage node's open files

## Found by

An independent test of power cuts and failing disks.

## How it showed

While its syncs failed, a node made up to 290 files a second. At its limit it could no longer seal, and did not recover with its disk.

## Cause

No later sync may count for bytes whose sync has failed, so every failed batch left its segment.

## Fix

Batches stay in the failed segment, unconfirmed, until a sync there succeeds. That batch is then written once more to a new segment. Removing the failed segments was considered, but the set's index may already name their bundles.

## Test

`TestFailedSyncsMakeNoMoreFilesThanSoundOnes` in `internal/storage/bundlelog`, which failed before.
