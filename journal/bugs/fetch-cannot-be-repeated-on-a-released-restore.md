# An interrupted fetch could not be repeated on a folder that b4c77bc restored

## Found by

An independent test of the fix.

## How it showed

The second try was refused as not a whole copy. No release had this bug.

## Cause

[A fetch now requires](fetch-events-deletes-the-old-clusters-runs.md) a mark in the label or an unchecked inventory.
Such a folder has no mark, and the first try renamed its inventory.

## Fix

The fetch marks the label before it checks the inventory.

## Cost

None.

## Test

`TestAFailedFetchCanBeRepeatedOnAFolderThatAnEarlierReleaseRestored`.
