# `verify` listed a storage node twice

## Found by

An independent test of the storage sets, on real processes.

## How it showed

After `set remove`, the nodes that had taken over the removed set appeared twice among those that agree.

## Cause

The list had an entry for each copy of a set, and not for each node.

## Fix

The list names each node once.

## Cost

None.

## Test

`TestANodeThatHoldsTwoSetsIsListedOnce` in `internal/client/verify`.
