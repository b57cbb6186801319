# A slow full backup counted as newer than a later one

## Found by

An independent test of backups and restores.

## How it showed

A `--full` backup had taken its cut, and stored nothing yet, when the timer's backup ran. `prune --keep 1` then deleted the later backup. The restore lacked an append, and served an erased event.

## Cause

Backups are ordered by chain first. A new chain left no trace until its first upload, so a later backup stayed in the old one. A backup also kept its chain when it took a new cut.

## Fix

A new chain stores an empty mark before its first cut. Every try lists the repository again after its cut, and begins again in the later chain if there is one. So no backup is cut after one of a later chain.
The mark is named like an unfinished upload, which b4c77bc also counts and prunes. Ordering by log index was no way out, since indexes go back after a vouch.

## Cost

One more listing for each backup. If a `--full` fails before its first upload, the next backup is now a full one.

## Test

`TestBackupsAreOrderedByTheirCutsAcrossAFullOne` in `internal/testing/operations`.
