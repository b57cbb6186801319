# One bit in an index cost a lone server the whole run

## Found by

An independent test of disk faults.

## How it showed

One bit of a run's index of subjects was wrong. Every event could be read, but backups failed, erasures never ended, and `set accept-loss` advised removing the run.

## Cause

A run was written again only if all of its index was sound. The index of subjects is made from the events, so it need not be.

## Fix

Repairs now need only the spans and the ended ranges. A search for the same mistake found another: a lone server could not repair its index of an archived run, though the object ends with the same bytes. It now fetches those.

## Cost

None.

## Test

`TestALoneNodeMakesADamagedIndexOfSubjectsAgain` and `TestALoneNodeTakesADamagedIndexFromItsObject` in `internal/storage`.
