# A deleted block's batch was confirmed by another block's saves

## Found by

An independent test of settling.

## How it showed

A pool was created again with another layout while a worker was away. All four clients then reported its lost batch as stored.

## Cause

The old block's id was now a stream's, and `GrantedAs` turned it into the id of that stream's block. Another old block had had that id and the same token.

## Fix

`GrantedAs` is deleted, since a grant already names its block. See [the rule](../settling-reused-ids.md), and what it costs.

## Test

`TestADeletedBlockIsNotSettledByAnotherBlocksSaves` in `internal/authority/state`, which failed before.
