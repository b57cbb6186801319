# An erasure waited for a run that had only been replaced

## Found by

The simulation, with seed 900263.

## How it showed

An erasure waited for an operator to empty `abandoned`, though no history had been lost. No release had this bug.

## Cause

A power cut came between a run's rewrite and the removal of the old file, and the new file was then damaged. The node could not read which runs that had replaced, and so set the old one aside.

## Fix

An erasure deletes a run in `abandoned` if sealed runs cover it, read back sound, and show its end with its digest. Deleting it at the start, by the new file's name, could have cost the only sound copy.

## Cost

None.

## Test

`TestAnErasureDeletesARunThatACrashAndADamagedReplacementHadSetAside` in `internal/storage`.
