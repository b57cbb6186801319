# A slow prune put erased events back

## Found by

An independent test of backups and restores.

## How it showed

`prune --keep 2` was slow in storing a run, rewritten as of a backup from before an erasure. `prune --keep 1` removed the erased event meanwhile. The slow one then stored it again, and exited 0.

## Cause

A prune never looked whether another had passed it.

## Fix

A prune lists the repository after each run that it stores. If it finds a later mark, it begins again from there, which removes that run. If it is killed first, [the oldest backup is marked](killed-backup-keeps-erased-events-unmarked.md).

## Cost

One listing for each run that a prune rewrites.

## Test

`TestASlowPruneBringsNoErasedEventBack` in `internal/testing/operations`.
