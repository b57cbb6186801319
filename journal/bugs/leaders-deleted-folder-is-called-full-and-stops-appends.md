# A leader whose data folder was gone stopped all appends, and was called full

## Found by

An independent test of the operator's tools.

## How it showed

The running leader's folder was deleted. Appends waited for 60 s, and the status advised trimming streams, with 59 GiB free.

## Cause

The error of `statfs` was dropped, and counted as no free space. A [full leader](full-disk-on-the-leader-stops-all-appends.md) did not hand over.

## Fix

A node reports that error as its problem. A server whose folder no longer exists stops within a second, since no restart would
find what it syncs. After any other error, a leader hands over as a full one does.

## Cost

A data folder can no longer be renamed beneath a running server.

## Test

`TestANodeWhoseFolderIsGoneIsNotCalledFull`.
