# Renewals could use up the reserve

## Found by

An independent test of the operator's tools, as a suspicion.

## How it showed

On servers that were below their reserve, 600 sessions grew the log by 22 MiB a minute. It was not run until the disks were full.

## Cause

On a full disk, only the bytes of appends made a snapshot due early. The usual one is due after 256 MiB, which is all of the reserve.

## Fix

On a full disk every entry counts, so the log is cut after 16 MiB, or after the size of a snapshot if that is more.

## Cost

A full server saves more snapshots.

## Test

`TestEntriesWithNoAppendsHaveTheLogCutOnAFullDisk` in `internal/authority/replica`.
