# One object that the store could not read stopped the whole move

## Found by

An independent test of archives and restores.

## How it showed

A store that checks its own checksums answered 500 for one damaged object. No later object ever left it.

## Cause

The move went on only after wrong or missing bytes. Any other failure ended the pass, and the next pass began with the same object.

## Fix

Any failure to read or delete one object at the old place is noted, and the move goes on for as long as that place's claim still answers. `IsDamage` was left as it is, since it permits giving events up.

## Cost

None.

## Test

`TestAnObjectThatTheOldStoreCannotReadOrDeleteHoldsUpNoOther` in `internal/storage`.
