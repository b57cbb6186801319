# A recovery beside an unmounted share lost archived events

## Found by

An independent test of archives and restores.

## How it showed

The disks went back past a rewrite, and the share was mounted only after the vouch. `set accept-loss` then trimmed events that the rewritten object held.

## Cause

The recovery looks for rewritten objects once, and took the empty mount point for an empty archive. Nothing looked again.

## Fix

`set accept-loss` now finds those events, and gives up only what the lost trim had freed. Making the recovery wait for the claim was rejected, since it deadlocks a repeated move. See [searching before a loss](../searching-before-a-loss.md).

## Cost

Reads of that object wait until the operator has run the command.

## Test

`TestARecoveryThatCannotSeeTheArchiveLosesOnlyWhatWasTrimmed` in `internal/server`.
