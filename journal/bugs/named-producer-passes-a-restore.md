# A named producer passed a restore

## Found by

An independent test of the connectors.

## How it showed

A relay's retry over HTTP, with the old cluster's mark, stored a notice that the restore had lost. The next notice with that number was skipped.

## Cause

[A restore forgot the earlier epochs](settle-denies-restored-appends.md). So a publish named the same epoch in both clusters.

## Fix

A restored cluster's publishes name its first epoch.

## Cost

In a restored cluster, a named producer needs a client of 0.6.0 or its mark.

## Test

`TestARestoreFencesNamedProducers` in `internal/authority/state`.
