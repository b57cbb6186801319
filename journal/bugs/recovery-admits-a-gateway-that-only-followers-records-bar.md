# A recovery admits a gateway that only the followers' records bar

## Found by

An independent test of the fixes to recoveries.

## How it showed

One server missed a `cert revoke`. The other two went back to old folders in a reboot. When the first led the recovery, the gateway stored appends again.

## Cause

Only a leader acts on the bars in its own record.

## Fix

It is open, and nothing has been tried. The votes of a recovery could carry each server's bars, as they carry its token floor.

## Cost

None yet.

## Test

The trial of this name in `knownbugs`, whose set-up fails if another server wins the election.
