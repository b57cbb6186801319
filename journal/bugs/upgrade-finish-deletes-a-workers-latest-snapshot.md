# `upgrade finish` made a rule strict, which then deleted a worker's latest snapshot

## Found by

An independent test of the operator's tools.

## How it showed

At version 6, an age limit without `--strict` spared a worker's latest snapshot. A second after `upgrade finish`, the snapshot was gone.

## Cause

The upgrade sets `Strict` on every age limit, so that it goes on waiting for no pool. That flag also means that the rule spares no snapshot.

## Fix

Such a rule is [listed and judged as strict](age-limit-passes-a-pool-unasked-before-upgrade-finish.md) from the start. That does not cover a rule that is older than the snapshots. So the leader also refuses `upgrade finish`
while an age limit covers a worker's latest snapshot, and says to give the rule only a very large size limit, finish, and set it as it was.
It first said to remove the rule. An independent test of that advice lost 100 events to a wider and shorter rule, which then applied.

Two other ways were weighed. An upgrade that ends only the wait for pools needs a second flag, and so a rule of apply that 0.7.0 lacks at the same version. Sparing no snapshot at version 6 makes the lists true, but only loses the snapshot sooner.

## Cost

`upgrade finish` looks at every shard's cursor once, 4,096 at a time.

## Test

`TestAnAgeLimitIsJudgedAsStrictUntilTheUpgradeIsFinished` in `internal/testing/operations` of release 0.7.1. Later releases do not serve at version 6, and have neither the check nor its test.
