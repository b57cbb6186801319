# `set accept-loss` did not know a node that left before the upgrade

## Found by

The author of [the fix that remembers former nodes](accept-loss-does-not-ask-a-former-node-that-is-down.md).

## How it showed

A dead node was replaced at version 5. After the upgrade the set lost its disks, and the command gave up events that the dead node had, without a word about it.

## Cause

A set remembers its former nodes only from version 6, and only the last 64. No record passed for no such node.

## Fix

The ids cannot be recovered, since the log is compacted and no snapshot has them. But every version records whether a set's members have ever changed. Such a set now lists a former node
with the id 0 from the upgrade on, and so does one that has dropped more than 64. That node never answers, so the loss is refused until the operator gives `--gone 0`. The same holds before `upgrade finish`.

The leader still cannot dial those nodes. The operator puts a storage node back with `set replace`, or copies a server's runs.

## Cost

After a replacement under an earlier release, even a cancelled one, every loss in that set needs `--gone 0`. So does a loss in set 0 of a cluster that was restored under one. `--gone` is now allowed at version 5,
so that the operator need not finish the upgrade first.

## Test

`TestASetRemembersThatItHasDroppedNodesWhichItCannotName` in `internal/authority/state`. `TestALossDuringAnUpgradeCanBeAcceptedWhileAMachineIsGone` in `internal/server` demands the refusal.
