# A restored folder that was copied in part started

## Found by

An independent test of backups and restores.

## How it showed

The copy stopped before `restored.json` and two of four runs. The node started, led and confirmed appends. A deferred folder that lacked only `fetch-events.json` started with no events.

## Cause

Only the inventory said that a folder was a restored one, and it did not list the files at the top.

## Fix

The label's release begins with `restored+` until the node's first start, and such a folder must have its inventory. No node starts without the label, so the order of the copy does not matter. The inventory lists the top too.

## Cost

None. The label's and the inventory's formats stay readable by b4c77bc.

## Test

`TestARestoredFolderRunsOnlyAsTheRestoreMadeIt` and `TestAFetchDeletesNoRunOfTheOldCluster` in `internal/testing/operations`.
