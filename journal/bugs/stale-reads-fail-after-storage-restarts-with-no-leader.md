# With no majority of servers, stale reads stopped once a set's nodes had been restarted

## Found by

An independent check of clients' records against the promises.

## How it showed

Stale reads of every stream in the set failed with "it has not caught up", though the events were in the nodes' bundle logs.

## Cause

Only a leader sent ledgers to storage nodes.

## Fix

A server with no leader [lends its ledger](stale-reads-stop-after-storage-restart.md).

## Cost

See that file.

## Test

`TestStaleReadsOutlastARestartOfTheStorageNodesWithNoLeader` in `server`.
