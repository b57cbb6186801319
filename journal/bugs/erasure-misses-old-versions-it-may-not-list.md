# An erasure missed old versions that it could not list

## Found by

An independent test that followed up suspicions from reading the code.

## How it showed

Versioning was turned on after the last upload, and the keys could not list versions. The erasure ended, and an old version held the events.

## Cause

The bucket was judged by the version of its last object, and an empty listing passed too.

## Fix

If listing versions is denied, the node puts, looks at and deletes an empty object, `probe/versioning`. A version or a delete marker in any reply but the first shows that the bucket has had versioning, and the erasure waits for the rights. A process remembers that, so probes do not pile up as versions. Asking for the bucket's setting would have needed a further right.

## Cost

Four small requests for each erasure or prune whose keys may not list versions.

## Test

`TestVersionsThatMayNotBeListedAreNotTakenForGone` in `internal/storage/archive`. Amazon's own S3 was not tried.
