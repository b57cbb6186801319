# After an erasure, a plain trim needed the right to list versions

## Found by

An independent test of erasure, on real processes.

## How it showed

In a versioned bucket whose keys could not list versions, a trim of older events degraded the status for good. No release had this bug.

## Cause

The collector takes an object for a late upload if it is from before an erasure and the ledger does not name it. But the ledger dropped the name of a superseded run before its object was deleted.

## Fix

The ledger names a superseded run until its object is gone. So a new leader or a restarted node knows it too. Our first fix dropped the name once the deletion had succeeded. But SeaweedFS goes on listing an object from before versioning was turned on, so a listing must show that it is gone.

## Cost

The state keeps such a name for about a minute longer.

## Test

`TestAnObjectThatAPlainTrimReplacesAfterAnErasureIsNotLate` in `internal/storage`.
