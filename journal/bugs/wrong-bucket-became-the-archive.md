# A wrong bucket became the archive, and one that was left kept erased events

## Found by

Tests of the archive's checks, on real processes. They were known issues of 038032ff.

## How it showed

Another bucket answered at the address when the first run was due, and took the only copy. Once the operator had copied the objects elsewhere, an erasure ended with the events still in the first.
In a store without `UploadPartCopy`, a wrong bucket could also take the parts of one upload.

## Cause

The nodes chose the bucket by writing to it, and the cluster had no record of where it was or had been.

## Fix

[The log has the address](../archive-address.md), and only a command that empties the old place changes it.

## Cost

A move copies every object, even after a rename. A store that cannot copy parts takes six more requests for each run.

## Test

`TestAWrongBucketThatAnswersAtTheFirstUploadIsNotTheArchive`, `TestAnErasureWaitsForAMoveAndLeavesNothingInEitherPlace` and `TestAWrongBucketThatCannotCopyPartsTakesNoEvents` in `internal/storage`.
