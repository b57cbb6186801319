# In a container, a server began a record under a bare mount point

## Found by

An independent test of the fixes for old and damaged disks.

## How it showed

The record was a volume, and the host's disk was not mounted behind it. The servers began new records there. The disk came back with the old ones, which agreed with old data folders, and a number was used again.

## Cause

The check asked only whether something was mounted at the path, and a volume always is.

## Fix

The note in the data folder also has the mount's root, from `/proc/self/mountinfo`. A server does not start if that has changed and the folder has no record. Device names were left out, since they can change at a reboot.

## Cost

A volume that is replaced by an empty one with another root, as a folder of the host may be, needs the note deleted. The error says so. An empty data folder has no note to go by.

## Test

`TestAServerBeginsNoRecordInAVolumeWhoseDiskIsMissing` in `internal/server`, and `TestTheRootOfAMount` in `internal/storage/archive`.
