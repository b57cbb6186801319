# `retention set` missed readers that `trim` found

## Found by

A trial of the unreleased feature on real programs.

## How it showed

With no `--force`, a rule deleted at once what a group outside the key's prefix had not read, and what a workers' state needed. The status never named that state.

## Cause

Two mechanisms answered one question. `trim` asked a server, while `retention set` worked it out from the list of pools, which has no snapshots and only what the key reaches.

## Fix

The server tries the rule, by the same needs that `trim` and the sweeps go by. The status looks at states too.

A door refuses both questions before version 7, so `trim` had needed `--force` during an upgrade. The commands now say that they cannot check, and go on as those of 0.6.0 did.

## Test

`TestARuleAsksBeforeItPassesAGroupThatItsKeyDoesNotReach` and `TestAStrictRuleAsksBeforeItPassesAStateAndSparesNoSnapshot` in `internal/testing/operations`. `TestRollingUpgrade` runs both commands at version 6.
