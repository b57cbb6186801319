# A failure to list old versions passed for there being none

## Found by

An independent test of the operator's tools, by reading the code.

## How it showed

Expired keys, or a reply that was cut short, turned off the checks by which an erasure and `set accept-loss` spare an old version that has a damaged object's events.

## Cause

`OldVersions` took any lasting refusal or wrong reply for a store that has no versions.

## Fix

It then asks the probe for versioning, as the deletion of versions does, and fails unless the bucket has never had any.

## Cost

On a versioned bucket, `set accept-loss` now needs the right to list versions. Where the listing is refused, it writes and deletes a probe.

## Test

`TestAFailureToListOldVersionsDoesNotPassForNone` in `internal/storage/archive`.
