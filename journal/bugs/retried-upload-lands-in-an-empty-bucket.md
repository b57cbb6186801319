# An upload that was tried again landed in an empty bucket

## Found by

An independent test of the archive's checks, on real processes.

## How it showed

The S3 server died during an upload and came back without its volume. The second try went into the empty bucket, and all nodes dropped their copies.

## Cause

The archive was proved to be the right one only before the upload. The checks after it showed only that it was shared and had the object.

## Fix

Before each commit and each drop, one listing must show both the object and the set's marker. We did not rely on repeating the first check, since two requests may reach two places, and since the stray copy passes for a sign once its name is committed. A bucket with no marker yet must list every other committed run. The marker is written only where that listing lacks it.

The collector had a like mistake. It now deletes an object with events only if the same listing shows its successor.

## Cost

Each node lists the archive once for each run that it drops, and an upload takes one more listing and probe. If the marker is deleted, or a bucket of an earlier release has lost an object before it got its marker, runs stay on the nodes until the operator creates the marker, as the status says. A stray copy in the wrong bucket is not deleted.

## Test

`TestAnUploadThatLandsInAnEmptyBucketCountsForNothing` and `TestAnObjectStaysWhileItsSuccessorIsMissing` in `internal/storage`.
