# A node with its own mount path lost the archive after a move back

## Found by

An independent test of archives and restores.

## How it showed

One server mounted the share at another path. After a move away and back, it never read archived events again.

## Cause

A new place has no aliases, and the node did not report a setting that had led to any earlier place. So the leader never tried it.

## Fix

The node reports its setting again once the archive is back at an address to which that setting has led. Reporting every old setting was rejected: the leader would then try an abandoned address for ever, and hold up `archive forget` while that hangs.

## Cost

None.

## Test

`TestANodesOwnMountPathIsTriedAgainAfterAMoveBack` in `internal/storage`.
