# `pool grow` was not refused for an admin key that reached only the pool

## Found by

An independent test of worker state and retention.

## How it showed

Such a key grew a pool that read an inbox, with no `--force`, and the pool's worker stopped. `pool shrink` had no guard at all, and `pool grow` then refused to undo it.

## Cause

The guard went by the backlog, which only a key that reaches the inbox is shown.

## Fix

A pool's description gives any key the number of partitions of the inbox that it reads. Both commands refuse a size that does not fit it, and allow the one that does.

The check stays in the command, since a wrong size loses nothing: the workers refuse it, and the other command undoes it.

## Cost

A pool's key learns how many partitions its inbox has.

## Test

`TestABlockThatIsBehindItsInboxShowsAndIsSpared` in `internal/testing/operations`.
