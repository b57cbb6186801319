# An archived run was committed before its name was synced

## Found by

An independent test of power cuts and failing disks.

## How it showed

The archive's file system failed the sync after an upload's rename. The leader committed the run all the same, and all three servers deleted their copies. After a remount the object had its temporary name again, and the collector deleted that too.

## Cause

The next try found an object that read back, so it skipped the upload and with it the sync. The collector took a commit as proof that a successor exists. It spared an object only if the successor was not listed at all, and never spared a temporary file.

## Fix

`CheckHolds`, which every node passes before it drops a copy, now syncs the object and its folder. The move does the same, since an operator's `cp` syncs nothing.

`deleteObject` demands `CheckHolds` of the successor before it deletes anything with events, unless that is a temporary file whose run is on the node's disk. This replaced `spareLastCopies`. `models/collect.pml` shows that each of the two old rules loses the run.

## Cost

The node that leads reads a rewritten object once more before it deletes the old one. Each node does two syncs for each run in a folder archive.

## Test

`TestARunIsNotCommittedUntilItsObjectsNameIsSynced` and `TestTheCollectorDeletesNothingWhoseSuccessorIsNotSound` in `internal/storage`. A first version of the former failed every sync, and so passed without the fix: the upload never reached its rename.
