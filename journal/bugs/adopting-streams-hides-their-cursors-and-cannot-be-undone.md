# Adopting streams hid their cursors, and could not be undone

## Found by

An independent test of the manual, on real processes.

## How it showed

Once a paused pool with partitions had adopted streams, no command showed their cursors, from which the operator had to work out those of the blocks. The pool could not be deleted either, though it had stored nothing.

## Cause

A shard was described by its block's lease alone, and a deletion counted events from before the adoption.

## Fix

While the pool is not active and a block has no cursor, its streams show their own. From cluster version 6, a deletion also passes streams that have had no append since their adoption. They keep their ids, so no number is used again.

## Test

`TestAnAdoptionShowsTheCursorsAndCanBeUndone` in `internal/authority/state`.
