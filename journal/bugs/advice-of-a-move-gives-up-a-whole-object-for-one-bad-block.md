# A move's advice gave up a whole object for one bad block

## Found by

An independent test of the fixes to the archive.

## How it showed

`archive move` said to take a damaged object out and accept the loss. That lost all its events. No release had this.

## Cause

The fix for an object that the store refuses to read gave one advice for every failure.

## Fix

A damaged object is to stay, so that `set accept-loss` saves its sound events. For one that cannot be read, the message asks for as much of a copy as can be had.

## Cost

None.

## Test

`TestAMoveDoesNotAdviseTakingOutAnObjectThatHasSoundEvents` in `internal/storage`.
