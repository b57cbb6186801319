# Before `upgrade finish`, `retention set` deleted a pool's unhandled events with no question

## Found by

An independent test of the operator's tools.

## How it showed

All nodes ran 0.7.0 at version 6. An age limit on an inbox whose pool was further behind than the limit was set with no `--force` and no note, and deleted the unhandled events.

## Cause

The guard took any rule without `Strict` to wait for pools. The sweep waits only from version 7 on. The lists made the same mistake.

## Fix

`Machine.AsUpgraded` gives a rule as the upgrade will leave it, which is strict if it has an age limit. The upgrade, the guard of `retention set` and `retention remove`, `retention list` and `restore` all use it.

## Cost

At version 6, such a rule needs `--force`, or the end of the upgrade. No rule of apply has changed, so 0.7.0 and 0.7.1 can run side by side.

## Test

`TestRulesOfAnEarlierVersionStayStrict` in `internal/authority/state`. Release 0.7.1 also has `TestAnAgeLimitIsJudgedAsStrictUntilTheUpgradeIsFinished` in `internal/testing/operations`, which needs a cluster that serves at version 6.
