# `restore --accept-loss` trimmed sound events before a hole in a run of format 1

## Found by

The author of [the fix for later formats](restore-accept-loss-trims-sound-earlier-events.md).

## How it showed

If the stream went on in a run that release 0.1.0 had written, the restore trimmed it through the hole.

## Cause

We had assumed that such a run has no place for a gap. But a gap is a trimmed span with a mark, and all formats code spans alike.

## Fix

The exception is gone. Format 1 demands that a stream's numbers are consecutive, and a gap keeps them so.

## Cost

None.

## Test

The case "holes in runs of format 1" of `TestARestoreFitsTheRunsToEachOtherAndToTheState` in `internal/backup`.
