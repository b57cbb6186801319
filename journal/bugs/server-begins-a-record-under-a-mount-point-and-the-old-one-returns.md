# A server began a record under a mount point, and the old one returned

## Found by

An independent test of suspicions that had no script.

## How it showed

The servers were restarted while their records' disks were not mounted, and began new records in the mount points. After a reboot the old records were back, and agreed with old data folders. A number was confirmed again.

## Cause

A start could not tell a bare mount point from a new disk.

## Fix

A server does not start if `/etc/fstab` lists a mount above its record that is missing. It also notes in its data folder on which mount point the record lies, and does not start with the same `record_dir` while nothing is mounted there. Each start now also syncs the names above the record, which a killed first start could leave unsynced, and locks its folder against a second process.

## Cost

An operator who gives up that disk for good must give another `record_dir`, or delete the note.

## Test

`TestAServerBeginsNoRecordInItsBareMountPoint`, `TestEachStartSavesTheNamesAboveTheRecord` and `TestTwoProcessesShareNoRecord` in `internal/server`.
