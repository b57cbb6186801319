# A lost append was confirmed once an inbox had its shard's id

## Found by

An independent test of the inboxes.

## How it showed

A worker was cut off with its first append on its way. Its pool was deleted, and a new inbox took the id and got events. The returning worker was told that its append was stored.

## Cause

An inbox's events always have the token 1, which the worker had too. `Settle` gave the partition's end as that token's.

## Fix

A token has stored nothing in an inbox's partition. See [the rule](../settling-reused-ids.md), and what it costs.

## Test

`TestASettlementDoesNotDependOnWhoHasTheIDNow` in `internal/authority/state` settles every earlier grant after each random step. It failed before.
