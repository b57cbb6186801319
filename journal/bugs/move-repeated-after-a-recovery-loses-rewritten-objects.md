# A move that was repeated after a recovery lost the rewritten objects

## Found by

An independent test of archives and restores.

## How it showed

All disks went back to before a move and a rewrite. After the repeated move, `set accept-loss` trimmed events that the rewritten object held.

## Cause

The recovery had listed the old, empty address, and nothing looked for rewritten objects afterward.

## Fix

`set accept-loss` searches the archive by extent. See [searching before a loss](../searching-before-a-loss.md).

## Cost

The old address must still be given up with `archive forget`, since nothing tells it from a share that is not mounted.

## Test

`TestARecoveryThatCannotSeeTheArchiveLosesOnlyWhatWasTrimmed` in `internal/server`.
