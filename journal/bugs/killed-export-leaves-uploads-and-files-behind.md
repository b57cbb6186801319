# A killed Parquet export left an upload or a temporary file behind

## Found by

An independent test of the export.

## How it showed

A kill left an unfinished upload and an empty object in a bucket, or a temporary file in a folder. A reader that took every object failed on the empty one.

## Cause

The archive leaves those to its collector, and the export has none.

## Fix

A bucket gets each file in one request, which leaves nothing. In a folder, whoever writes a share's bookmark deletes its other temporary files.

## What is left

A kill within the check at the start leaves a small file under a name that begins with `_check`, which readers ignore.

## Cost

Each share's folder has a hidden one, `.tmp`.

## Test

`TestTheNextHolderClearsAwayAKilledCopysTemporaryFile` and `TestALargeFileGoesInOneRequestWithItsCondition` in `cmd/driftproof-export`.
