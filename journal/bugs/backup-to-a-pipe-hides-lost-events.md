# A backup to standard output lacked events, and reported success

## Found by

A review of the known issues.

## How it showed

The servers went back to disks from before a trim whose events had been freed. `driftproof backup FILE` failed and named the stream, but `driftproof backup -` exited with 0.

## Cause

Only a backup that could be read back was held against its state. Of a stream, the command checked only the checksum.

## Fix

The command keeps the state and each run's index as they pass, and makes the same check as for a file. It writes the backup's checksum only after that, so a refused backup does not restore.

`POST /backup` [was fixed later](post-backup-hides-lost-events.md).

## Cost

Only a run's end says where its index begins. So each set's latest run waits in `$TMPDIR` if it is over 32 MiB, encrypted with a key that is never stored. The command also loads the state into memory, as it does for a file.

## Test

`TestNoBackupHidesEventsThatALostTrimFreed` in `cmd/driftproof`, and `TestARelayFindsWhatOpenFinds` in `internal/backup`.
