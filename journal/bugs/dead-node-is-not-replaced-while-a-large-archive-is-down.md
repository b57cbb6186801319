# A dead storage node was not replaced while a large archive was down

## Found by

An independent test of stored history.

## How it showed

With 40 objects in an archive that was down, `set replace` of a dead node did not end.

## Cause

A new node takes all but the newest 32 archived runs from its ledger, and meanwhile asks no peer for them. That needs a listing of the archive, which failed, so the node's copy never began at the start of the log.

## Fix

[The same as for a server](new-server-never-votes-while-a-large-archive-is-down.md).

## Cost

The same.

## Test

`TestANewDiskCopiesItsPeersIndexesWhileTheArchiveIsDown` in `internal/storage`, and `TestADeadNodeIsReplacedWhileALargeArchiveIsDown` in `internal/server`.
