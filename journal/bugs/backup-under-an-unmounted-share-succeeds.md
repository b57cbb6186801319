# A backup under an unmounted share succeeded

## Found by

An independent test of the suspected bugs.

## How it showed

With nothing mounted, `backup --to MOUNT/sub` made the folder on the local disk and succeeded. The share then hid that backup.

## Cause

Only the folder itself was looked up in `/etc/fstab`, and only after it had been made. A backup to a file had no such check.

## Fix

`archive.CheckMounted` looks at every folder above a path, up to the first that is mounted. The command calls it before it makes a folder or a file. An archive gets the same check. A share that only a systemd unit mounts is still not noticed, and the command's note that the place held no backup is then the only sign.

## Cost

A folder below a mount point that `/etc/fstab` lists and that is never mounted is now refused.

## Test

`TestAMountPointWithNothingMountedIsRefused` in `internal/storage/archive`.
