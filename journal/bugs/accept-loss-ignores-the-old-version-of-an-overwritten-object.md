# `set accept-loss` ignored the old version of an overwritten object

## Found by

An independent test of the fixes to the archive.

## How it showed

An object in a versioned bucket was overwritten with its first tenth. The command gave up the other events, and the next erasure deleted the version that had them.

## Cause

Old versions were looked for only if a listing lacked the object.

## Fix

An object that overlaps an old version is read through. If it does not read back, the loss is refused, and an erasure spares that version. The erasure needs this too, since the version may be of the object that the damaged one was made from.

## Cost

In a versioned bucket, an erasure and `set accept-loss` read each object that has such a version once more. Both make one more listing.

## Test

`TestALossIsRefusedWhileTheBucketKeepsAnOldVersionOfADamagedObject` and `TestAnErasureKeepsTheOldVersionThatADamagedObjectWasMadeFrom` in `internal/storage`.
