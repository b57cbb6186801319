# No backup could be taken if a storage node was slow to read a run

## Found by

An independent test of the operator's tools.

## How it showed

A set's first run was in a bucket that gave 300 kB/s. Every backup failed after 90 s, while the status said healthy.
b4c77bc took that backup in 14 s.

## Cause

[The fix for a full node](backup-fails-for-one-full-node-of-a-set.md) gives a node 5 s to begin. A storage node said
nothing until it had the first bytes of a run, which for an archived run is after 2 MiB. So each node was given up in
turn, and its work was thrown away.

## Fix

A storage node sends an empty piece as soon as it holds the run. A server of b4c77bc takes that as no bytes.

## Cost

One more frame for each run. A node whose archive hangs is now left after 60 s, and not 5.
A storage node of b4c77bc sends no such piece, so with so slow an archive, backups fail
until the storage nodes have been upgraded too.

## Test

`TestAnExportBeginsBeforeItsFirstBytesAreRead` in `internal/storage`.
