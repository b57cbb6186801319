# A replacement freed the only server that could reach the archive

## Found by

An independent test of the operator's tools.

## How it showed

A lone server with its archive on a local disk was replaced by one with an empty archive of its own. The command said that the old one could be stopped, and no archived event could be read without it.

## Cause

A new node copied only indexes, never opened an object, and counted as complete.

## Fix

A node opens the object of each archived run once, after its start or after it has copied the index. What it reports as complete stops before the first that it has not opened, so no change of members ends on its word, and the status names the object.

We considered refusing the index instead. Then an emptied server could not catch up during an outage of the archive, and `accept-loss` would lack the index of a lost object. What a node reports as held is unchanged, since the node that leads a set is picked by it.

## Cost

Two small reads for each object at each start. A change of members may wait while the archive is down, or until a lost object is back or given up.

## Test

`TestANodeIsNotCompleteUntilItHasOpenedItsObjects` in `internal/storage`.
