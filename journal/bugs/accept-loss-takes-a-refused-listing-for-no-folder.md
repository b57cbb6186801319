# `set accept-loss` took a refused listing for no other folder

## Found by

A review of the known issue of an archive that had moved away and back.

## How it showed

Every disk went back to before those moves, and the store refused to list the prefix `CLUSTER_ID.`. The command gave up 30 events that lay in `CLUSTER_ID.2`.

The listed trial showed something else. Its mock ignored a listing's delimiter, so no subfolder was ever found. With a mended mock it passed.

## Cause

`LaterFolders` reasoned that keys which are good for one folder have made no other. But keys and their rights change.

## Fix

A refusal is an error that names the missing right. A store that ignores the delimiter has its folders read from the objects' names.

## Cost

Keys that were limited to the cluster's first folder must also list `CLUSTER_ID.`. Until then `archive attach`, `archive move`, `archive forget` and `set accept-loss` are refused, and erasures wait.

## Test

`TestLaterFoldersAreFoundOrSaidToBeUnknown` in `internal/storage/archive`. On real processes, 0.6.0 gave the events up under the refusal and this release did not.
