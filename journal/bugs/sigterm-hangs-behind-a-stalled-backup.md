# A server took two minutes to stop while a backup's reader had stalled

## Found by

An independent test that followed up earlier leads.

## How it showed

After SIGTERM the server ran on for 119 s, which is longer than systemd allows.

## Cause

The storage node waited for its export, which was blocked in a write to the client. No context ends such a write.

## Fix

The backup is written into a pipe, which is closed when the server stops. The door then drops the connection.

## Cost

A backup is copied once more in memory.

## Test

`TestAServerStopsThoughABackupsReaderHasStalled`.
