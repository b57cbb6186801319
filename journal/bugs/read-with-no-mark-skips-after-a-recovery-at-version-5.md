# A read with no mark skipped events after a recovery at version 5

## Found by

A review of the fix for [reads with no mark](read-with-no-mark-skips-events-after-a-recovery.md).

## How it showed

A recovery ran before `upgrade finish`, and a lost number was used again. After the upgrade, a reader went on past that number with no mark, and was not refused.

## Cause

The check depended on a flag that only a recovery or a restore at version 6 set.

## Fix

From version 6 on, every recovery and restore counts, whenever it ran. Until `upgrade finish` the reads of 0.5.0 stay unchecked, since
its inbox readers give no mark, and a rolling upgrade must not stop them.

## Cost

In a cluster that was ever recovered or restored, readers must give marks before `upgrade finish`. The changelog has that step.

## Test

`TestReadsNeedMarksAfterARecoveryOrARestore` in `internal/authority/state`.
