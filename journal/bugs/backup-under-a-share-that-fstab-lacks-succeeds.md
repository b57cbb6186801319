# A backup under a share that `/etc/fstab` lacks succeeded

## Found by

A review of the open losses of 0.6.0.

## How it showed

With a share that something else mounts, and nothing mounted, `backup` exited with 0. The share then hid that backup.

## Cause

Only `/etc/fstab` was consulted.

## Fix

A folder must have the file `driftproof-backups`, or an earlier backup. `--new-folder` creates that file, and the command looks for it again at the end.

| Other proof | Why not |
| --- | --- |
| `--full`, for an empty folder | A weekly timer gives it too. It would begin a repository under the mount point, where every later backup then passes |
| Any file in the folder | A timer's own log would do |
| The mark in a folder above | That may lie above the mount point |
| Only the mark | Every timer would fail after the upgrade |

## Cost

The first backup to each folder needs the flag. A backup that 0.6.0 has already left under a mount point passes for proof.

## Test

`TestABackupRefusesTheFolderUnderAnUnmountedShare` in `internal/testing/operations`.
