# A recovery sets all of a damaged run aside

## Found by

A reading of the code, by an independent test of durability.

## How it showed

It was shown on one storage node. A merged run reached past the fork, and had one bad block. The recovery moved it to `abandoned`, and kept none of its events from before the fork.

## Cause

Those events are written again as the runs that were merged, which needs every block. A peer with a sound copy makes up for that, but a lone server has none.

## Fix

`set accept-loss` now searches each member's `abandoned`, and the archive's objects that the ledger does not name. An event there is of this history if its run has the digest at which
the missing run ends, or if it has the index and both times of a missing bundle's verdict. The leader lists only what no copy has in a sound block. The stand-ins get the other events, which each
node reads from any member's copy, so that all store the same.

Two ways at the time of the recovery were rejected. Keeping the parts that can be written kept none, since blocks are sorted by stream, and so one block has events of every part. Writing
parts with gaps would give events up without the operator's consent, though another node may have them.

## Cost

Reads of those events wait until the operator runs the command, which needs the new release on every member. Each stand-in for a bundle reads the blocks again, so a window of many bundles is slow.
That has not been measured. The ranges of the tokens that ended in the missing run are not saved, so a settlement may be unknown. An abandoned run whose index is damaged makes the command refuse.
A former node's `abandoned` is not searched.

## Test

`TestARunThatReachesPastAForkLosesOnlyItsDamagedBlocks` in `internal/server`. It replaces an expected failure which looked for the events right after the recovery.
