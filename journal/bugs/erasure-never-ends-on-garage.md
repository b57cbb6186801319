# No erasure ended on a bucket of Garage

## Found by

An independent test of the archive's fixes, on several real stores.

## How it showed

`erase` waited for ever and `backups prune` failed, both asking for the right to list versions. Garage has no
versioning, and b4c77bc worked with it.

## Cause

[The probe for versioning](erasure-misses-old-versions-it-may-not-list.md) believed a version's id in any reply. Garage
gives one for every upload.

## Fix

Only the replies to looking at the probe and to deleting it count. A bucket that has ever had versioning answers a
deletion with a delete marker.

## Cost

None.

## Test

`TestAnIDInTheReplyToAnUploadIsNoSignOfVersioning` in `internal/storage/archive`.
