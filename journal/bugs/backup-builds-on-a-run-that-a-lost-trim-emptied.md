# A backup built on a run that a lost trim had emptied

## Found by

Asking what the digests of runs would miss, and then a test.

## How it showed

An unfinished backup had stored a run without some trimmed events. A vouch lost the trim. The next backup used that run, and reported success.

## Cause

The run ended before the fork and kept its digests, so nothing showed that it came from a lost history.

## Fix

A backup goes on in a chain only if [its log keeps that chain's latest cut](../epochs-for-readers.md#backups).

## Cost

After a recovery, one empty object while each backup is taken.

## Test

`TestABackupBuildsOnNothingPastAFork` in `internal/testing/operations`.
