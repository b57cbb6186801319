# `append` stored half a line of a file that was still growing

## Found by

A review of the known issues.

## How it showed

A file ended in `first`, a line feed and `sec`. The command stored `sec` as an event, and exited with 0. So did `publish` without `--producer`.

## Cause

The end of a file counted as the end of a line, though the end of a pipe did not.

## Fix

Every input has one rule: a last line without a line feed takes `--complete`. Looking for a writer that has the file open would miss one on another machine, or one that opens it for each write.

## Test

`TestAFileThatIsStillGrowingLeavesNoHalfLine` in `cmd/driftproof`.
