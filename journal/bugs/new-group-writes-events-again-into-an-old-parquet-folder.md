# A new group wrote events again into an old Parquet folder

## Found by

An independent trial of a suspicion that the journal had recorded.

## How it showed

A group of four shares got the folder of one with two. Its shares 2 and 3 began at the start, and the folder had 150 rows for 100 events. After a restore, shares with no file likewise wrote the new cluster's events there.

## Cause

Nothing tied a place to its export, and a share with no file had nothing to check.

## Fix

Each bookmark names the cluster, the group, its prefix and its number of shares. They are compared at the start, at each grant and with each file.

## Cost

A grant asks the cluster about the group once more.

## Test

`TestAnotherGroupOrClusterIsRefusedTheFolder` in `cmd/driftproof-export`.
