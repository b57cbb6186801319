# A recovery admitted a gateway that only the followers' records barred

## Found by

An independent test of the fixes to recoveries.

## How it showed

One server missed a `cert revoke`. The other two went back to old folders in a reboot. When the first led the recovery, the gateway stored appends again.

## Cause

Only a leader acts on the bars in its own record.

## Fix

Each server puts a bar from its record back in the roster, if that says nothing of the holder. Every message carries the roster, so the others have it before they elect a leader. The entry has the
lowest rank, so it cannot undo a leader's lifting of the bar.

## Cost

None.

## Test

`TestARecoveryHeedsABarThatOnlyAFollowersRecordHas` in `internal/testing/nodesim`, which failed before.
