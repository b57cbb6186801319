# The Parquet export wrote to a bare mount point

## Found by

An independent test of the export.

## How it showed

The export started while its share was not mounted, wrote to the local disk and saved the group's position. Retention then deleted 100 events that the real folder lacked.

## Cause

Any folder that existed was accepted, and a share with no bookmark was taken for a new one.

## Fix

Every share has a bookmark before the first event is read, and a missing one is an error. An empty place needs `--new-folder`, and even with that it is refused to a group that has been read [or moved](seek-lets-the-export-take-a-bare-mount-point.md). A folder that `/etc/fstab` lists must be mounted.

## Cost

The first start needs a flag, and so does the first on a place of release 0.7.0. A new place costs a write for each share.

## Test

`TestABareMountPointIsNotTakenForTheFolder` and `TestAFolderOfRelease7GoesOnOnceTheOperatorHasSaidSo` in `cmd/driftproof-export`.
