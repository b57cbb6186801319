# A backup that was taken with `POST /backup` lacked events, and was sent as if it were whole

## Found by

The [fix for standard output](backup-to-a-pipe-hides-lost-events.md), which left this case. A test on real processes then showed it.

## How it showed

The servers went back to disks from before a trim whose events had been freed. `driftproof backup` failed and named the stream. `POST /backup` gave a backup with a sound checksum, which restored without those events.

## Cause

Only the command held a backup against its state.

## Fix

The server passes the stream through the same check, `backup.Relay` with `NoneLost`, and sends the checksum only after it. To tell a lost trim from one that came after the cut, it catches up with the leader and looks at its own state.

The command asks with `?checked`, since it makes the check itself, and so costs the server nothing more. A server of b4c77bc ignores that parameter.

A failure after the first byte was told only in a trailer, so `curl` exited with 0 and left a file that did not restore. For a caller that does not give `?checked`, the answer is now broken off.

A check on the storage nodes would need no temporary file. But it would be a second check, and would need a new message, and so would not work before `upgrade finish`.

## Cost

For `POST /backup`, and for a full backup by the command of b4c77bc, the server loads a second copy of the state. It also keeps the state, the indexes and each set's latest run in its data folder once they are over 32 MiB, and fails the backup if that would leave under 512 MiB.

Nothing is sent while the server reads the indexes, and the command of b4c77bc gives up after 90 s of that. It also no longer learns why a backup failed halfway, which the server logs.

## Test

`TestNoBackupHidesEventsThatALostTrimFreed` in `cmd/driftproof`, and `TestATemporaryFileLeavesTheDiskItsReserve` in `internal/authority/replica`.
