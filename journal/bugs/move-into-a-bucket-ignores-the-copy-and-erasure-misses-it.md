# A move into a bucket ignored the operator's copy, and erasures missed it

## Found by

An independent test of archives and restores.

## How it showed

A folder was copied into a bucket with an S3 tool. The move and a later erasure succeeded, and the erased events stayed in the copy.

## Cause

A copy was known only by its claim, which in a folder is two empty subfolders. S3 tools do not copy those.

## Fix

A copy is also known by its runs' digests. One that shows neither is refused. An erasure waits while the address has another folder of the cluster with events. See [searching before a loss](../searching-before-a-loss.md).

## Cost

A copy that release 0.5.0 has left holds up the next erasure until `archive move` is repeated.

## Test

`TestAnErasureWaitsForACopyAtTheArchivesAddress` in `internal/server`. `TestAFolderOfAnotherFoundingIsNotTakenOver` in `internal/storage`.
