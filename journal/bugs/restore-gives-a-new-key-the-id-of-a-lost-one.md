# A restore gave a new key the id of one that its backup lacked

## Found by

An independent test of the operator's tools.

## How it showed

After a restore, the next key got the id of a key that had been created after the backup. The manual has the operator copy the old settings, so `outage_keys` then named another key.

## Cause

New ids began above the floor of a recovery, and not above that of a restore.

## Fix

From version 8 they begin above both. So does the id of the admin key that a restore makes.

## Cost

The ids of keys in a restored cluster are long numbers, as they are after a recovery.

## Test

`TestARestoredClusterGivesNoKeyTheIDOfOneThatItsBackupLacks` in `internal/authority/state`.
