# A size limit cut into a state's first snapshot

## Found by

An independent test of inboxes, states and retention.

## How it showed

A state of 200 MiB was written under a limit of 100 MiB. Its first parts were deleted before the last was stored, the inbox was trimmed, and the state was lost.

## Cause

A rule spares the snapshot that the cursor names, and the cursor came with the last part. Retention also counted a snapshot that lacked parts.

## Fix

While a stream has no whole snapshot, every part carries the final cursor. A snapshot counts only while all its parts are kept.

## Cost

A client of 0.7 stops at a first snapshot that a newer one left unfinished, until a newer one has the block again.

## Test

`TestAFirstSnapshotIsNamedFromItsFirstPartOn` in `internal/testing/client`, and `TestOnlyAWholeSnapshotLetsAnInboxBeTrimmed` in `internal/testing/nodesim`.
