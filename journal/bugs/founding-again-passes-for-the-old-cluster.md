# A second founding passed for the old cluster

## Found by

A review of the known issues, and then a trial on real processes.

## How it showed

All data folders were lost, the machines rebooted, and `found` ran again with the old configs. A client that expected the id got number 1 for a second event.

## Cause

Only the data folder and the witness showed that a server had run, and the id came from a flag.

## Fix

Each server keeps [a record](../founding-once.md) outside its data folder. `found` then founds nothing, and a server that is founded all the same has lost writes.

## Cost

A script that founds the same id in the same folder again must choose a new id, or delete the record.

## Test

`TestServersThatAreFoundedAgainDoNotPassForTheCluster` in `internal/authority/consensus`, and `TestFoundingAgainLeavesTheFolderEmpty` in `cmd/driftproof`.
