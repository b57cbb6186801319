# Old data folders on new machines passed for a power cut

## Found by

A review of the open losses of 0.6.0.

## How it showed

Copies of all data folders were started with no witness and no record. Number 2 was confirmed for two events. An image that was taken while the records hung did the same beside those records.

## Cause

A record that was missing, or had stopped, passed for one that agrees.

## Fix

The data folder notes whether its record is kept or behind. With no witness, a record that is behind or gone counts as lost writes. See [the decision](../a-record-that-cannot-speak.md).

## Cost

A majority that moves without its records, or reboots while they fail, needs a vouch.

## Test

`TestOldDataFoldersOnNewMachinesNeedAVouch` and `TestAnImageFromWhileTheRecordsHungNeedsAVouch` in `internal/testing/nodesim`. Without the fix, both commit on the old disks.
