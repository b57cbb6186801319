# Old folders passed for a power cut when a record had stopped, or was never kept

## Found by

A review of the manual's caveats.

## How it showed

All records hung just after an image of the data folders. A command was confirmed 5 s later, and the image with those records lacked it, with no sign of that. Copies of folders of 0.1.0 to 0.5.0, and of
servers with `no_record`, elected a leader on new machines.

## Cause

A server went on without its record, and only the folder that goes back said so. A record was missed only if that folder said that there should be one.

## Fix

[A server waits for its record, and always misses it.](../no-answer-without-the-record.md)

## Test

`TestRecordsThatHangForGoodJustAfterAnImageLoseNothing` in `internal/testing/nodesim`, `TestCopiesFromBeforeTheUpgradeNeedAVouchOnNewMachines` in `internal/server`, and
`TestAServerStartsWithoutARecordOnlyIfToldTo` in `cmd/driftproof`. Each failed before.
