# A bucket that listed late took no runs

## Found by

A trial of a suspected fault.

## How it showed

A bucket began to list new objects after three minutes. No run was archived any more.

## Cause

An upload sends events only once a listing shows its note. It waited two minutes for that, and the next try began again with another note.

## Fix

Each try that fails doubles the wait. Beyond two minutes it lasts only while the listing shows that the place is open, so a move away from a store that never lists is not held up.

## Cost

An erasure waits for such an upload. Attaching an archive still needs a listing within two minutes.

## Test

`TestTheWaitForALateListingGrowsWhileThePlaceIsOpen` in `internal/storage/archiver`.
