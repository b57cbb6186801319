# A producer passed a recovery that had lost `upgrade finish`

## Found by

An independent test of the fixes for recoveries.

## How it showed

The disks went back to before the upgrade. After the vouch and a second `upgrade finish`, a named producer stored an event of the lost history.

## Cause

[An earlier fix](producer-opened-before-the-upgrade-passes-a-recovery.md) let only a recovery at version 6 change the epoch that publishes name. Both histories then had the same.

## Fix

Any recovery changes it again. One bit of it says whether a producer that names no epoch is refused.

## Cost

None.

## Test

`TestARecoveryFencesANamedProducerFromBeforeTheUpgrade` in `internal/authority/state`.
