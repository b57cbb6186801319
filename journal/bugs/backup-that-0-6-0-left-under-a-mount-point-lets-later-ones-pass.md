# A backup that had gone under a mount point let later ones succeed there

## Found by

An independent trial of the faults that the journal had only suspected.

## How it showed

Release 0.6.0 had once backed up while the share was not mounted. After the upgrade the share was again not mounted, and `backup --to` succeeded. The share then hid that backup.

## Cause

Any earlier backup counted as proof of the right folder. One `--new-folder` on a bare mount point had the same lasting effect.

## Fix

The backups in a folder no longer prove anything. A folder gets a random id, which the command remembers for that path in the user's state folder, and any other folder there needs `--new-folder`.
The id is in the name of a second empty file, since the mark may belong to another user, or lie on a share that changes no file. The manual's examples no longer have the flag, so they are safe in a timer.

A machine that remembers nothing goes by the files alone. Release 0.7 marked any folder that held a backup, even a stray one, whereas with `--new-folder` it marked the folder before the first backup. So a mark with no id
does not count if a backup there is older. Refusing every mark of 0.7 would have stopped every timer at the upgrade. A mount point passes if its stray backup has been deleted since, or if someone gave `--new-folder` there.
A machine that then remembers it refuses the next backup with the share mounted, which shows the mistake.

## Cost

A folder that has taken no backup from release 0.7, or has one that is older than its mark, needs `--new-folder` once, and so does a folder that has been replaced.

## Test

`TestAStrayBackupDoesNotVouchForAMountPoint` in `internal/testing/operations`. It replaces the check that a folder with backups needs no mark. `TestAMarkThatRelease07PutBesideAStrayBackupShowsNothing` has the marks of 0.7.
