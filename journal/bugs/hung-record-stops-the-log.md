# A hung record stopped the log at a change of members

## Found by

An independent test of the core.

## How it showed

One server was dead, and the disk of another's record hung. Appends went on, until `member replace` stopped the cluster for as long as that disk hung.

## Cause

The log's only writer wrote the new members to the record itself, with no limit on the time.

## Fix

It now waits 5 s for that write, and then counts it as failed, which the status shows. No second write begins while one hangs, so an older list cannot replace a newer one.

The same test found that [SIGTERM did not end such a server](hung-record-keeps-a-server-from-stopping.md).

## Cost

A change of members can stall for 5 s beside a hung record.

## Test

`TestTheMembersChangeWhileAllRecordsHang` in `internal/testing/nodesim`, which failed before.
