# Storage nodes that crash forget the last commits

## Found by

A review of the manual's caveats.

## How it showed

In the simulation, a command was confirmed, and every node lost power just afterward. The servers booted from images of just before it, with their records. The storage nodes kept their disks, and yet nobody noticed the loss.

## Cause

A storage node hears of a commit in the background, and saves the latest once a second.

## Fix

It is open. We tried saving each commit at once, with no pause, and the test failed in all four runs as before: the client has its answer before the node has heard of the commit, or synced it.
A synced bundle is no evidence either, since an ordinary power cut leaves bundles that were never committed.

Only a confirmation that waits for a storage set's sync would close this. Grants and the servers' own set would then stop whenever the other sets do.
[The records](power-cut-takes-the-last-commits-from-the-records.md) have no such gap, so it takes servers whose records go back too.

## Cost

None.

## Test

`TestKnownBugStorageNodesThatCrashForgetTheLastCommits` in `internal/testing/nodesim`.
