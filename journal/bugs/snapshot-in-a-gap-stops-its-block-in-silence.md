# A snapshot in an accepted loss stopped its block in silence

## Found by

An independent reading of the unreleased `ReadInboxWithState`, and then a test.

## How it showed

`set accept-loss` gave up the run that had a block's latest snapshot. The next holder kept the block, handled no event, logged nothing, and asked the servers for that snapshot as fast as they answered.

## Cause

A snapshot that is trimmed while it is read may have a successor, so the client began again. A gap gives the same error, but does not move the stream's first number, which was what ended the loop.

## Fix

The Go and Java clients begin again only if the stream's cursor names another snapshot. Otherwise they replay the inbox, or fail with the `pool seek` that goes on without its trimmed events.

## Test

`TestAStateWhoseSnapshotIsInAGapIsRebuiltFromTheInbox` in `internal/server`, which failed without the fix. `TestJavaRebuildsAStateWhoseSnapshotIsInAGap` does the same for Java.
