# An erasure committed an object that a lost trim had rewritten

## Found by

An independent test of erasure after recoveries, on real processes.

## How it showed

A recovery lost a trim and a later `archive move`, and the status was rightly degraded. After `erase` it was healthy and `verify` passed, while reads and backups failed for missing events. If the servers still had whole copies, the erasure deleted events that this history had never trimmed.

## Cause

The recovery had listed only the old place, so it had not committed that trim again. The erasure took the rewritten object for an upload of a former leader, and committed it without looking at what it lacked.

## Fix

An erasure compares the index of each such object with the trims, and never commits one that lacks a kept event. If the object has no trimmed event either, it stays, so that `set accept-loss` can use it. Otherwise the erasure waits, as for any object of a lost history.

We did not have the erasure commit the lost trim, since that would delete events which the cluster has served since the recovery. A first version reported an unreadable index as a failure of the erasure's round, which `TestAnErasureGetsPastADamagedObjectThatWasNeverCommitted` caught.

## Cost

Each round of an erasure reads the index of every object that was never committed. A recovery that has lost a move can still need `set accept-loss`.

## Test

`TestAnErasureCommitsNoObjectThatLacksKeptEvents` in `internal/storage`.
