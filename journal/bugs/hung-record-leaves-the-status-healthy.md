# A record that hung left the status healthy

## Found by

An independent test of the servers.

## How it showed

Writes to a record hung, so it no longer guarded against an old disk. The status stayed healthy.

## Cause

Only a write that ended could report a failure.

## Fix

One that takes over 5 s is reported too.

## Cost

A timer for each write of the record.

## Test

`TestTheStatusNamesARecordThatHangs` in `internal/testing/nodesim`.
