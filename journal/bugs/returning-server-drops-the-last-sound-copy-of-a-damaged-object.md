# A returning server deleted the last sound copy of a damaged object

## Found by

An independent test that followed up earlier suspicions.

## How it showed

A server was down while a run was archived, and one bit of the object then went bad. Within 10 s of its start, the server had replaced its copy by the index.

## Cause

Only a missing object was put back, and no block was read before a copy was dropped.

## Fix

The node reads the whole object first, and uploads its own copy if that fails. See [the second upload](second-upload-overwrites-archived-run.md).

## Cost

As there.

## Test

`TestANodeReplacesADamagedObjectBeforeItDropsItsCopy` in `internal/storage`, and `returnWithLastCopy` in the simulation.
