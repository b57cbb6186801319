# A prune deleted the only sound backup

## Found by

An independent test of backups and restores.

## How it showed

A run of the newer of two full backups was cut to 0 bytes. `prune --keep 1` exited 0, and deleted the older one.

## Cause

The prune went by names alone.

## Fix

Before it deletes anything, a prune reads the states and runs of the backups that stay, and refuses if one is damaged. It leaves out the runs that the oldest backup of all needs too, since damage there leaves no better backup to delete. Comparing sizes would have missed a flipped bit.

## Cost

A prune reads all that the kept backups have added since the oldest one, and a whole chain when it deletes an earlier chain.

## Test

`TestAPruneDeletesNoSoundBackupForADamagedOne` in `internal/testing/operations`.
