# An archive that had moved twice was not found after a recovery

## Found by

An independent test of archives and restores.

## How it showed

All disks went back to before two moves, and the operator repeated the last. The cluster looked in the wrong subfolder, and every archived event counted as lost.

## Cause

A move took the next folder number of the recovered log, and looked for a copy only under the present one.

## Fix

A move lists all of the cluster's folders at the address, and goes to the highest that is shown to be its own. See [searching before a loss](../searching-before-a-loss.md).

## Cost

A few more listings for each command.

## Test

`TestARecoveryThatCannotSeeTheArchiveLosesOnlyWhatWasTrimmed` in `internal/server`.
