# A position from before the upgrade let a rule pass its group

## Found by

A trial of the unreleased feature on real programs, with an upgrade from 0.6.0.

## How it showed

A group had stopped at event 73 under 0.6.0, with two sets. After the upgrade, a rule with `--wait-for` deleted all 250 events.

## Cause

[The earlier fix](position-is-ahead-of-its-time-with-several-sets.md) kept new positions' times from running ahead, but those that 0.6.0 had saved still did.

## Fix

The state keeps the service time at which it reached version 7, by an upgrade or a restore. No wrong time is later than that, so a position's time counts only beyond it. A log index would not do, since a round carries its time on to the next.

## Test

`TestAPositionsTimeIsTrustedOnlyPastTheUpgrade` in `internal/authority/state` covers the rule. The trial kept all 250 events with the fix, but it is not among the tests.
