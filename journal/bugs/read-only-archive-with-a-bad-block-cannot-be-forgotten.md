# A read-only archive with a bad block could not be forgotten

## Found by

An independent test of the fixes to the archive.

## How it showed

After the loss had been accepted, `archive forget` was refused for good, and erasures waited. No release had this.

## Cause

The new refusal counted every object that had not moved. The damaged one had been rewritten, but could be neither moved nor deleted.

## Fix

It counts only objects that overlap a committed one which the new place lacks.

## Cost

None.

## Test

`TestADamagedObjectHoldsItsPlaceOnlyUntilItIsRewritten` in `internal/storage`.
