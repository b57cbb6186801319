# `restore --accept-loss` trimmed sound earlier events

## Found by

A review of the manual's caveats and assumptions.

## How it showed

If a backup lacked some events, the flag deleted every earlier event of their streams too.

## Cause

The restore was written before a stream could have a gap, and kept trimming once `set accept-loss` had stopped.

## Fix

Each hole after a kept event becomes a gap, in the run where the stream goes on, or else in that of its last append. A run of format version 1 has no place for one, so its stream is still trimmed, and the list says so beforehand.

## Cost

The list has other columns, and a row for each hole.

## Test

`TestARestoreThatAcceptsALossKeepsTheEventsBeforeIt` in `internal/testing/operations`.
