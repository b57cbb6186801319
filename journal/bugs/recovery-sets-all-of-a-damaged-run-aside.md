# A recovery sets all of a damaged run aside

## Found by

A reading of the code, by an independent test of durability.

## How it showed

It was shown on one storage node. A merged run reached past the fork, and had one bad block. The recovery moved it to `abandoned`, and kept none of its events from before the fork.

## Cause

Those events are written again as the runs that were merged, which needs every block. A peer with a sound copy makes up for that, but a lone server has none.

## Fix

It is not fixed, and is a known issue. We tried keeping the parts that can be written. That kept none, since blocks are sorted by stream, and so one block has events of every part. Writing
parts with gaps would give events up without the operator's consent. A fix must let `set accept-loss` take events from `abandoned`.

## Cost

None.

## Test

`TestKnownBugARecoverySetsAllOfADamagedRunAside` in `internal/storage`.
