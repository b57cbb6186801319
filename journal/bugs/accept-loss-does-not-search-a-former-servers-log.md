# `set accept-loss` did not search a former server's Raft log

## Found by

The author of [the same fix for storage nodes](accept-loss-ignores-a-former-nodes-bundles-of-a-lost-object.md).

## How it showed

A server died with events in its open window, and was removed. The others sealed them, and lost that run. The command gave the events up while the former server ran.

## Cause

Only the bundle log was searched, and set 0 has its bundles in the Raft log. A former node also went by its own old ledger, which may still list it and have those bundles' verdicts.

## Fix

The leader now tells a former node that it is one. A server then also reads its Raft log where the runs are missing, and the loss is refused if an append there claims a lost number.

That gives no event back. The server does not know which of its last entries were committed, and the cluster no longer has their verdicts. Saving those that it has applied was not tried.

## Cost

None.

## Test

`TestALossIsRefusedWhileAFormerServersLogHasTheEvents` in `internal/server`.
