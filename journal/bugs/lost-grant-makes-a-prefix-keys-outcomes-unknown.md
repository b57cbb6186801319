# One lost grant made all outcomes of a key with a prefix unknown

## Found by

An independent test of settling.

## How it showed

A recovery lost a stream whose id had come from a deleted pool. The worker's appends to other streams ended with an unknown outcome.

## Cause

An unused id counted as gone only for a token below the floor of deletions, or past the last shard. The key was then checked against an empty or foreign name.

## Fix

An unused id is gone for any token below the floor of a deletion, a recovery or a restore. The key is refused only what the present shard has stored, and that refusal no longer fails the other leases of the request. See [the rule](../settling-reused-ids.md), and what it costs.

## Test

`TestASettlementDoesNotDependOnWhoHasTheIDNow` in `internal/authority/state` settles every earlier grant after each random step. It failed before. So did `TestAnIDThatAnotherTenantHasTakenHidesNoOutcome` in `internal/authority/replica`.
