# With no leader, a server that had missed an election served no stale read after storage nodes restarted

## Found by

A review of the known issues.

## How it showed

A server was down while the others elected a leader. They then stopped, a set's nodes restarted, and the server came back alone. Its stale
reads failed with "it has not caught up".

## Cause

A node [borrowed a ledger](stale-reads-stop-after-storage-restart.md) only from a server that had the latest sum of the log's lineage.

## Fix

Whenever that sum changes, the leader also sends the 256 before it, each with the index at which it was replaced, and the node keeps them.
A server whose log ends with one of those sums, below that index, has a beginning of the node's log, and may lend. A server in a history that
was given up has passed the index with the old sum, and is still refused.

Before version 4 there is no lineage, so such a read is still refused. So was one whose last windows the node had merged with later ones, until
[a later fix](far-behind-server-serves-no-stale-read-after-storage-restarts.md).

## Cost

Up to 4 KiB in an update after each election, in the file `followed`, and in a node's reports while it has no leader. All are of version 4.

## Test

`TestAServerThatMissedAnElectionLendsItsLedger` in `server`, and `TestOnlyALogThatHasNotPartedAgreesWithTheFollowedOne` in `authority/state`.
