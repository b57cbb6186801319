# A foreign subfolder stopped a node from starting

## Found by

An independent test of the connectors and their machines.

## How it showed

On a file server that shows `.snapshot` in every folder, a node ended at its start, since it could not remove `spare/.snapshot`.

## Cause

A start removed every name in `spare`, and every unknown one in `bundles`.

## Fix

A node's listings leave out hidden folders, which it never makes. In `spare` it removes only the names that it gives.

## Test

`TestAFileServersHiddenFoldersAreLeftAlone` in `internal/sys/disk`, which failed before.
