# Storage nodes followed a log that had gone back with no vouch

## Found by

A review of the known issues, and then a trial on real processes.

## How it showed

Every server booted from an earlier image of its disk, while the nodes of the set that had the events ran on. A confirmed number was given
to another event. The nodes logged a warning, and the status said healthy.

## Cause

A vouch could take the log back at any time, and nothing said that one had been given. So a node took any ledger that contradicted its own.

## Fix

Only a recovery may take the log back, and it [begins an epoch](../epochs-in-storage.md). Within one, a node that is sent a log which has parted from
the one that it has seen stops serving and giving receipts. The leader reads its mark, and halts the cluster.

## Cost

A storage node writes a small file once a second while it gets verdicts.

## Test

`TestANodeStopsOnlyForALogThatHasPartedFromItsOwn` in `internal/storage`, and `TestANodeThatHasSeenALostCommitHaltsTheCluster` in `internal/server`.
