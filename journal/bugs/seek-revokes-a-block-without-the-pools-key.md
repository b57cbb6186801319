# A seek revoked a block with a key that did not reach its pool

## Found by

An independent test of leases.

## How it showed

An admin key for `scans/block` was denied a revoke of `scans/block/0`, but could seek it. That revoked the holder and
rewrote the cursor.

## Cause

A seek checked only the block's own name. A seek of a group or a share likewise lacked the check that a skip has.

## Fix

From cluster version 4 on, a seek takes the reach that holding the lease does.

## Cost

It changes what a log entry does, so it waits for `upgrade finish`.

## Test

`TestASeekNeedsTheReachOfTheLeaseThatItMoves`.
