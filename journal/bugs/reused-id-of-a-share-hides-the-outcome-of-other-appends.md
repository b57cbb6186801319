# A share's reused id hid the outcome of other appends

## Found by

An independent test of the inboxes.

## How it showed

A group shrank while a consumer was cut off, and another tenant's stream took a share's id. The consumer's append to an unrelated stream ended with an unknown outcome.

## Cause

The key was checked against the id's new name, and the whole request was denied.

## Fix

The key is refused only what the present shard has stored, and that refusal no longer fails the other leases of the request. See [the rule](../settling-reused-ids.md), and what it costs.

## Test

`TestAnIDThatAnotherTenantHasTakenHidesNoOutcome` in `internal/authority/replica`, which failed before.
