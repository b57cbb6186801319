# With no leader, a storage node that restarted served no stale read

## Found by

An independent test of readers, and an independent check of clients' records against the promises.

## How it showed

With two of three servers down, a set's nodes were restarted. Stale reads of its streams then failed until there was a leader.

## Cause

A node answers only once it has a ledger. It keeps that in memory, and only a leader sent one.

## Fix

A server that is sure of its disk and knows no leader lends its ledger to a node that has had none from a leader since it
started (`controller/lending.go`, `storage/borrowed.go`). The node treats it as a server's own node treats a log that is being
replayed: the ledger does not show the node's incarnation, so it may be older than the disk.

Lending alone would let a server whose history was given up by a vouch serve the abandoned events, which may still lie in
the bundle log. So each update from a leader has the sum of the log's lineage, and the node keeps the latest on its disk,
with the index at which it first saw it. It borrows only from a server that has that sum at that index.

A server that has missed the latest changes of leader [can lend too](server-that-missed-an-election-lends-no-ledger.md), and so can one that is
[far behind](far-behind-server-serves-no-stale-read-after-storage-restarts.md). Stale reads still fail in a cluster of version 3, which has no lineage.

## Cost

From version 4, new fields in ledger updates and reports, and the file `followed` in each set's folder on a storage node, which is
written about twice for each change of leader. While there is no leader, each server polls the storage nodes once a second.

## Test

`TestStaleReadsOutlastARestartOfTheStorageNodesWithNoLeader` and `TestAStaleReadGivesNothingOfAHistoryThatTheNodesHaveLeft` in `server`.
