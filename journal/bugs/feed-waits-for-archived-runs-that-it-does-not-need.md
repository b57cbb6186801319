# A feed waited for archived runs that it did not need

## Found by

An independent test of an outage of the archive. No release had this fault.

## How it showed

A feed of new streams, whose events were all on the disks, waited while the archive was down. It needed a few small archived runs, and no locator that let it pass them.

## Cause

A feed [fetches small runs whole and side by side](../fetching-ahead.md). It waited for each before it looked at the index, though the node had that.

## Fix

The feed opens the node's own index at once, and waits for the fetch only when it reads a block or an evicted index.

## Test

`TestAFeedThatNeedsNoArchivedEventDoesNotWaitForTheArchive` in `internal/storage`.
