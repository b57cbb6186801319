# An archive folder that hung was never noticed

## Found by

An independent test of the archive, with a mount whose daemon was stopped.

## How it showed

The status stayed healthy, nothing was archived, and reads of archived events at that server got no answer.

## Cause

Each call had a timeout through its context, which a system call does not look at. Some calls had none at all.

## Fix

Each call to a folder runs on a goroutine of its own, which its caller leaves behind a second after its timeout. Until some call returns, only one is tried at a time and the others fail at once, so readers turn to another server. We did not refuse all calls while one is stuck, since it may stay so after the share is mounted again. At most 1,024 are left behind. An upload that was given up does not give its file its name. Backups to a folder go the same way.

## Cost

A goroutine for each call, and one more copy of the bytes that are read from a folder. That was not measured.

## Test

`TestEveryCallToAFolderThatHangsFails` in `internal/storage/archive`.
