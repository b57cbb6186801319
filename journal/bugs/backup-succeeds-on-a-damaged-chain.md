# A backup succeeded, and could not be restored

## Found by

A reading of the journal, and then an independent test on real processes.

## How it showed

Eight bytes of an old run in the repository went bad. Every later backup exited 0, and none of them restored.

## Cause

A backup read no earlier run, and read back only the indexes of those that it had stored.

## Fix

A backup reads back each object that it stores, and stores it again if it is wrong. It then reads every older run that it needs. If one is damaged and has no stand-in, it begins a new chain.
The old runs are read after the state has been stored, so that a long history does not delay the moment from which the new events can be restored. Damage there is in the last backup too.
Sizes in listings, or a checksum sent with each upload, would be cheaper, but neither shows bytes that go bad later. Copying only the damaged run again would mean deleting what is left of it on one command's judgement.

## Cost

A backup copies no more than before, but it reads the whole chain, so its time follows the history again. A bucket may charge for those reads.
With 1 GB of history in a cached folder, a backup of one event took 0.31 to 0.37 s, and had taken 0.06 to 0.07 s (three runs each). A bucket was not measured, and will be far slower.

## Test

`TestABackupDoesNotBuildOnADamagedRun` and `TestABackupStoresAgainWhatWasStoredWrongly` in `internal/testing/operations`.
