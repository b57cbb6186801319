# A recovery forgot a long lease if the records had gone back

## Found by

A review of the assumptions.

## How it showed

A worker had a lease of ten minutes. Two servers booted from older images, with their records, and were vouched for. The shard was granted again within a minute.

## Cause

The wait went by the longest lease that the remaining servers remembered. But a vouch is needed just when they may have forgotten something. A lease that only a dead server and
a replaced one had known was forgotten in the same way.

## Fix

Their memory counts only if every voter answers and still has its witness, which cannot go back, and the cluster has not halted. Otherwise a recovery without `--longest-lease` waits
for the longest lease that there can be, as a restore does. The command and the status say how to shorten that.

A record that is ahead of its data folder has not gone back with it, and we considered trusting that. But snapshots of two disks are seldom taken at one instant.

A restore for `dev` [at first](restore-for-dev-forgets-a-long-lease.md) still went by the backup, so that a rehearsal would not wait an hour.

## Cost

Most recoveries open no session for 66 minutes, unless the operator gives `--longest-lease` or runs `reopen`. The hour then counts as the cluster's longest lease, until `reopen` or a vouch gives another.
The operators of the simulation and of the audit now give the flag.

## Test

`TestARecoveryWaitsForALeaseThatNoServerRemembers` in `internal/testing/nodesim`, and `TestAFolderThatWasOnlyFoundedKnowsNoLeaseAfterAReboot` in `internal/authority/replica`. In `TestARecoveryHeedsTheRecordOfAServerWithNoData`, the servers now keep their witnesses, so that their memory still decides.
