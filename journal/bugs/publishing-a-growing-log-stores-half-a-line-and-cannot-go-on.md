# Publishing a growing log stored half a line, and could not go on

## Found by

An independent test of the manual, on real processes.

## How it showed

A timer ran `publish --producer` on a log whose writer flushed 4 KiB at a time. The first run stored a fragment, and every later one failed with a conflict.

## Cause

The end of the input counted as the end of a line.

## Fix

With `--producer`, a last line without a line feed is left out unless `--complete` is given. The command then fails, since an exit code of 0 would hide the last line of a complete file. The next run goes on from that line.

## Test

`TestAGrowingLogIsPublishedInWholeLines` in `cmd/driftproof`.
