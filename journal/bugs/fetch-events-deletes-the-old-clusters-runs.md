# `--fetch-events` deleted the old cluster's runs

## Found by

An independent test of backups and restores.

## How it showed

A deferred storage folder was copied over the old node's. The fetch exited 0 and emptied its folder of runs, which had the only copies of the appends after the backup.

## Cause

The fetch did not look at the labels, and the inventory was compared only with folders in which it listed a file. A deferred storage folder has none.

## Fix

A fetch requires exactly one label, and either a restored folder's label or an inventory that has yet to be checked. The inventory is compared with every set's folder of runs.

## Cost

A fetch into a folder that b4c77bc restored cannot go on once it has been interrupted. The folder must be copied again.

## Test

`TestAFetchDeletesNoRunOfTheOldCluster` in `internal/testing/operations`.
