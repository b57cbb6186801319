# With no leader, a server that was far behind served no stale read after storage nodes restarted

## Found by

A review of [the fix for a server that had missed an election](server-that-missed-an-election-lends-no-ledger.md).

## How it showed

A server was down while a set sealed its last window and merged it with later ones. The other servers then stopped, the set's nodes
restarted, and that server came back alone. Its stale reads were answered `UNAVAILABLE`.

## Cause

The nodes borrowed that server's ledger. The events were in a run that ends past it, and a node trusts only runs that end at a cut that it knows.

## Fix

A node notes on its disk where its sealed runs end, with the sum of the lineage that it follows (`storage/ahead.go`). That cut vouches for all runs before it.
If the lender's log is a beginning of the followed one, those runs answer reads of a stream. Reports, copies, merges and deletions never see them, and they are
dropped with a leader's first update, since its log may have lost their end.

It is not enough that the node may borrow from a server. One whose log went back and then had a new leader may lend too, and with a test that leaves out
the further check, its read gave an event of the history that was given up. So the lender's latest sum must be one of those that the node has noted.

Such a read is still refused if the node stopped within a second of a merge or a change of leader, before it had noted that, and if it lacks a run.

## Cost

From version 4, a file `sealed` of 24 bytes in each set's folder on a storage node. It is replaced after a seal, at most once a second.

## Test

`TestAServerThatIsFarBehindAnswersStaleReadsAfterTheStorageNodesRestart` and `TestRunsAheadOfALenderServeNothingOnceItsLogHasParted` in `server`.
