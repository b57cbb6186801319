# One unreadable sector kept a node's history out of use after a recovery

## Found by

An independent test of power cuts and failing disks.

## How it showed

One page of a run's index gave `EIO`. After a vouch, that server never entered the new epoch, and never repaired the run.

## Cause

The cut passed over a run only for a bad checksum, and the repairer works only after the cut.

## Fix

A read that has failed for 10 s counts as damage there. A single failure does not, since the run would be set aside without its first parts.

## Test

`TestALastingFailureToReadARunDoesNotStopARecovery` in `internal/storage`, which failed before.
