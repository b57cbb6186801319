# A backup held a trimmed run's whole index in the node's memory

## Found by

An independent test of large histories, on real processes.

## How it showed

A backup of a run with 300 million events, of which one was trimmed, took a server from 0.5 to 12.1 GiB.

## Cause

The run is written anew without its trimmed events, and that writer was given no scratch file. Nor were those of prunes and restores.

## Fix

All of them now get one. On a node, it fails the backup rather than take the last 128 MiB of the disk, which the log needs. So a backup of such a run needs about 8 bytes of free space for each event with a subject.

## Test

`TestABackupKeepsTheIndexOfATrimmedRunOnDiskWithinBounds` in `internal/storage`.
