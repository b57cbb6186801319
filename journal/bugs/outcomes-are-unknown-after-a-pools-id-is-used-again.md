# Outcomes were unknown after a deleted pool's id was used again

## Found by

An independent test of the lease holders.

## How it showed

A worker whose key has a prefix returned after its pool was deleted, and learnt the outcome of none of its appends.

## Cause

It is that of [the share's reused id](reused-id-of-a-share-hides-the-outcome-of-other-appends.md).

## Fix

The key is refused only what the present shard has stored, and that refusal no longer fails the other leases of the request. See [the rule](../settling-reused-ids.md), and what it costs.

## Test

`TestAnIDThatAnotherTenantHasTakenHidesNoOutcome` in `internal/authority/replica`, which failed before.
