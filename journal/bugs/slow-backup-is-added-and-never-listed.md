# A slow backup reported success, and was never listed

## Found by

An independent test of backups and restores.

## How it showed

A backup's last upload was slow, and another backup and `prune --keep 1` ran meanwhile. It printed its id and exited 0, but the repository had no such backup.

## Cause

The prune's mark hides every earlier state, and the backup did not look for one after it had stored its own.

## Fix

The backup lists the repository after it has stored its state. If a prune has passed it, it takes a new cut.

## Cost

Two more listings for each backup.

## Test

`TestABackupThatAPruneHasPassedTakesANewCut` in `internal/testing/operations`.
