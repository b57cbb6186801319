# A lone server moved its only copy under the mount point

## Found by

An independent test of the archive's checks, on real processes.

## How it showed

The share was unmounted as an upload began. The server uploaded under the mount point and dropped its copy, and the share hid the events when it came back.

## Cause

Every upload made the cluster's folder if it was missing, and that folder is what tells the archive from a mount point.

## Fix

The upload of a run never makes that folder, and a probe makes it only while the set has archived nothing. The destination is checked again after the upload.

## Cost

None.

## Test

`TestAnUploadDoesNotMakeTheClustersFolderUnderAMountPoint` in `internal/storage`.
