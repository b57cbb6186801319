# An erasure waited for a damaged object that was never committed

## Found by

The simulation, in about one run of 55.

## How it showed

The archive stored an upload with a wrong byte, and its node lost the lead or replaced the run before it tried again. The next erasure waited until the operator deleted the object.

## Cause

An erasure gets rid of an object that was never committed by committing it, and a damaged one cannot be committed.

## Fix

Deleting it outright would be unsafe, since a deposed leader might delete its successor's sound upload of the same name. So the node that leads commits a run that supersedes it, and the collector deletes it by the usual rule. If the node has no such run, it writes one with the latest trims. Should that have as many events as the object, they are the same events, so the object holds nothing erased and may stay.

## Cost

Such a run goes to the archive before it is `--archive-after` old.

## Test

`TestAnErasureGetsPastADamagedObjectThatWasNeverCommitted` in `internal/storage`.
