# Unfinished snapshots pushed the only whole one past its size limit

## Found by

A trial of the unreleased feature on real programs.

## How it showed

A worker with a state of 30 MiB was killed in the middle of a snapshot four times, under the manual's rule of 100 MiB. The rule trimmed the last whole snapshot, and the state was lost.

## Cause

A size rule keeps a stream's newest bytes, and knew nothing of snapshots. No size is safe against a worker that keeps crashing.

## Fix

The leader cuts every trim of a rule down to the first part of the snapshot that the stream's cursor names, and `trim` refuses to pass it. That number only grows, so there is no race.
To have the worker trim would have needed a key that may delete. Unfinished parts now stay until the next whole snapshot.

## Test

`TestNoRuleTakesTheLatestWholeSnapshot` in `internal/testing/nodesim`, which failed without the fix.
