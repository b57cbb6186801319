# A second upload destroyed the only copy of an archived run

## Found by

An independent test of upkeep.

## How it showed

The bucket stored one upload with a wrong byte. The read-back failed, and all three servers deleted their copies all the same.

## Cause

The next round of archiving often began before the node's ledger showed the commit, so the node uploaded the same run over its committed object. The failed read-back was forgotten, and each node dropped its copy after reading only the object's footer and index.

## Fix

An upload first reads what is there, and never writes over an object that is sound. And `install`, through which every replacement passes, lets an index take the place of events only after `checkHolds`: a majority shares the archive and finds the object, and this node has just read all of it, past its cache. If the object does not read back, a node that has the run uploads it again, and keeps it until that has been read back too. So a deposed leader whose late upload is bad still has the copy that repairs it.

We did not use a conditional put, since not every store has one, and it would not help with an object that goes bad later.

## Cost

Each node of a set reads each object once before it drops its copy, so a set of three reads an object four or five times where it read it once or twice. That is off the path of appends, and was not timed. No format or message changes.

## Test

`TestARunIsNotUploadedOverItsSoundObject` and `TestANodeReplacesADamagedObjectBeforeItDropsItsCopy` in `internal/storage`. The simulation spoils uploads in the runs that have `Misleads`.
