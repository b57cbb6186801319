# A restore dropped the preferred zones in silence

## Found by

An independent reading of the code.

## How it showed

The restored cluster's leader could be in any zone, and the command had not said so.

## Cause

A restore clears the zones on purpose, since the new servers may be in others. Nothing reported that.

## Fix

`restore` and `restore --check` name the backup's preferred zones, and the command that sets them again.

## Cost

None.

## Test

`TestARestoreSaysThatItDropsThePreferredZones` in `internal/testing/operations`.
