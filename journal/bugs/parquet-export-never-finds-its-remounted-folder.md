# The Parquet export never found its folder again after a remount

## Found by

An independent test of the export's fixes.

## How it showed

After a FUSE mount died and was mounted again, every grant failed until the copies were restarted. After a volume was swapped, they went on writing to the detached one and saved the group's position.

## Cause

The folder was opened once for the life of the process.

## Fix

Each grant opens the folder. A call counts only if the path still leads to that folder afterward. Otherwise the share fails, and goes on from the files that are at the path.

## Cost

Each call to a folder takes two more `stat` calls.

## Test

`TestARunningExportFollowsItsPathToAnotherFolder` in `cmd/driftproof-export`.
