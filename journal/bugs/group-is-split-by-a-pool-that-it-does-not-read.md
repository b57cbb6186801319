# A group was split by a pool that it did not read

## Found by

An independent test of the inboxes and groups.

## How it showed

Beside a larger pool outside its prefix, a group split its 16,384 shards into 16,122 ranges. After that pool's deletion, one share got all the shards of a new pool.

## Cause

The group chose its widest range before it had its prefix, so every pool counted.

## Fix

A new group gets its prefix first. Existing groups keep their range, since their positions depend on it. It needs cluster version 6.

## Test

`TestAGroupIsSplitByAPoolThatItReads` in `internal/authority/state`.
