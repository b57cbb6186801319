# An append under a lost grant was confirmed after a recovery

## Found by

An independent test of settling.

## How it showed

A recovery lost a stream, and a new inbox took its id. A paused worker was then told that its append was stored.

## Cause

`LostGrant` relies on every later token being above the floor, and an inbox's token is 1.

## Fix

A token has stored nothing in an inbox's partition, however the id was freed. See [the rule](../settling-reused-ids.md), and what it costs.

## Test

`TestASettlementDoesNotDependOnWhoHasTheIDNow` in `internal/authority/state` settles every earlier grant after each random step. It failed before.
