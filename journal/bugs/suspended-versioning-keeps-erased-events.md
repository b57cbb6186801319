# A bucket with suspended versioning kept erased events

## Found by

An independent test of object storage.

## How it showed

An erasure and a prune both ended, while versions from before the suspension held the events.

## Cause

Objects that are written during a suspension have the version `null`, which was taken to mean that the bucket has no versions.

## Fix

A [probe](erasure-misses-old-versions-it-may-not-list.md) now tells, since a deletion in such a bucket leaves a marker.

## Cost

None beyond that probe.

## Test

`TestVersionsThatMayNotBeListedAreNotTakenForGone` in `internal/storage/archive`. Amazon's own S3 was not tried.
