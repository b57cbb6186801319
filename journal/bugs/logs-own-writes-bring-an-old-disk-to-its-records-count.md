# The log's own writes brought an old disk to its record's count

## Found by

A reading of the code, by an independent test of the core's durability.

## How it showed

In a test, an old disk was full at its start, and each failed try took a number. One repair then fitted. After a second power cut the disk passed for current.

## Cause

A repair, a seal or a write that only records a compaction carried the run that had last written the log, with a higher count.

## Fix

Once the disk has been judged, all writes carry the new run.

## Cost

None.

## Test

`TestTheLogsOwnWritesBringNoOldDiskToItsRecordsCount` in `internal/authority/consensus`.
