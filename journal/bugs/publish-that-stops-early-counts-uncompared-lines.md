# A `publish` that stopped early counted lines that it had not compared

## Found by

An independent test of the commands.

## How it showed

A rotated log with a half-written last line was published under its old name. The command reported 51 lines, and had stored none.

## Cause

Only the report of a success left such lines out.

## Fix

There is [one report](publish-counts-lines-that-a-recovery-lost.md) for every outcome.

## Cost

None.

## Test

`TestAPublishThatStopsEarlyCountsNoUncomparedLine` in `internal/testing/operations`.
