# A backup failed when one storage node found damage

## Found by

An independent test of backups.

## How it showed

With four wrong bytes in one copy of a run, `backup -` failed, though two nodes had sound copies.

## Cause

The node gave the damage as a plain error, and the server asks another node only after "unavailable".

## Fix

Damage that an export meets is now "unavailable". The next node goes on from the last whole run.

## Cost

None.

## Test

`TestAnExportThatMeetsDamageLeavesTheBackupToAnotherNode`.
