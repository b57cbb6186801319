# A restored cluster confirmed appends on a copy that nobody had synced

## Found by

An independent test of power cuts and failing disks.

## How it showed

The restored folders were copied with `cp -r`, and the power failed soon after the start. Every snapshot was unreadable, and the new appends were lost.

## Cause

The first start compared the sizes of the files, and synced only the top folder.

## Fix

A node syncs its whole data folder at every start, since a folder that was moved to a new disk has the same fault. That costs one sync for each file.

## Test

`TestTheCopyOfARestoredFolderIsSyncedAtItsFirstStart` in `internal/server`, which failed before.
