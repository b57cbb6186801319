# A backup that failed halfway ended cleanly in the simulation

## Found by

Seed 109 of the whole-node simulation's fixed set, in one run.

## How it showed

A storage node lost power during `POST /backup`. The caller got half a backup, a proper end and no error.

## Cause

[The fix for unchecked backups](post-backup-hides-lost-events.md) breaks such a reply off with a write deadline, and no longer set the trailer that names the error.
The simulation's connections have no write deadlines. Real ones do.

## Fix

The trailer is set in every case, before the reply is broken off.

## Cost

None.

## Test

`TestAFailedBackupSaysSoIfItsReplyCannotBeBrokenOff` in `internal/door/web`.
