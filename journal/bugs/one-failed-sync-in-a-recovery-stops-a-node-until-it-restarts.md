# One failed sync in a recovery stopped a node until it restarted

## Found by

An independent test of the core's durability.

## How it showed

The sync after the last rename of a recovery failed once. The node served no event from then on.

## Cause

The set was opened again, read the new epoch, and was marked as yet to be cut. The leader saw the new epoch, and ordered nothing more.

## Fix

The set is marked only if its folder still names the earlier epoch. Opening it has synced the name.

## Cost

None.

## Test

`TestARecoveryWhoseLastSyncFailsNeedsNoRestart` in `internal/storage`.
