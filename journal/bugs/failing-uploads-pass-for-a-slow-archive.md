# An archive that refused writes passed for a slow one

## Found by

A reading of the brake for a slow archive, before any release had it.

## How it showed

Overdue runs took half of the disk's room, and then the leader's uploads began to fail. A follower went on asking the doors to slow down, which could not help, and would have done so for 35 minutes.

## Cause

Doors go by the backlog that most of a set's nodes report. Only a node that uploads sees an upload fail.

## Fix

From version 8, a node's list of runs says whether its uploads fail. Its peers then count the archive as down.

## Cost

One node whose uploads always fail turns off the brake for a slow archive. The status names that node's failure.

## Test

`TestFollowersSlowNoWriterWhileTheLeadersUploadsFail` in `internal/storage`.
