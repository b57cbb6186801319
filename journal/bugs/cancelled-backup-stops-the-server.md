# A backup that was cancelled could stop its server

## Found by

The simulation, with seed 141000077.

## How it showed

A server panicked with "close of closed channel" during a backup, while a storage node was paused.

## Cause

It came with [the rounds of an export](backup-fails-for-one-full-node-of-a-set.md). One node was late, and the next
began and waited for its turn. If the backup ended then, a further round still began because of the late node, and said
a second time that the export was ready.

## Fix

An export says that once, and begins no round after its backup has ended.

## Cost

None.

## Test

`TestASecondNodeMayBeginTheExportOfABackupThatWasCancelled` in `internal/authority/replica`.
