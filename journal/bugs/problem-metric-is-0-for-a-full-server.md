# `driftproof_problem` was 0 for a full server

## Found by

An independent test of the doors.

## How it showed

The gauge stayed 0 on a server whose full disk the status named.

## Cause

See [the same bug](problem-metric-misses-a-servers-full-disk.md).

## Fix

See [the same bug](problem-metric-misses-a-servers-full-disk.md).

## Cost

None.

## Test

`TestAFullDiskIsTheServersOwnProblem`.
