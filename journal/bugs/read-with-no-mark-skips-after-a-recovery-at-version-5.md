# A read with no mark skipped events after a recovery at version 5

## Found by

A review of the fix for [reads with no mark](read-with-no-mark-skips-events-after-a-recovery.md).

## How it showed

A recovery ran before `upgrade finish`, and a lost number was used again. After the upgrade, a reader went on past that number with no mark, and was not refused.

## Cause

The check depended on a flag that only a recovery or a restore at version 6 set.

## Fix

From version 6 on, every recovery and restore counts, whenever it ran. That left the time between a recovery and `upgrade finish`, in which named producers went on too.

Checking reads at version 5 would have stopped the inbox readers of 0.5.0 in any cluster that had ever been recovered, and done nothing for producers, whose publishes cannot name an epoch there.
Refusing the recovery would have left no way out, since `upgrade finish` needs a leader. So a recovery now raises the cluster to version 6 in its first entry. A vouch is refused while a server of an
earlier release answers, since that one might win the election.

## Cost

In a cluster that was ever recovered or restored, readers must give marks before `upgrade finish`. The changelog has that step. A recovery during the upgrade finishes it, so storage nodes and
gateways of 0.5.0 exit until they are upgraded.

## Test

`TestReadsNeedMarksAfterARecoveryOrARestore` in `internal/authority/state`, and `TestARecoveryFinishesTheUpgrade` in `internal/server`, which failed before.
