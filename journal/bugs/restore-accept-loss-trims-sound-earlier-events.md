# `restore --accept-loss` trimmed sound earlier events

## Found by

A review of the manual's caveats and assumptions.

## How it showed

If a backup lacked some events, the flag deleted every earlier event of their streams too.

## Cause

The restore was written before a stream could have a gap, and kept trimming once `set accept-loss` had stopped.

## Fix

Each hole after a kept event becomes a gap, in the run where the stream goes on, or else in that of its last append. Runs of format version 1 [followed later](restore-accept-loss-trims-before-a-run-of-format-1.md).

## Cost

The list has other columns, and a row for each hole.

## Test

`TestARestoreThatAcceptsALossKeepsTheEventsBeforeIt` in `internal/testing/operations`.
