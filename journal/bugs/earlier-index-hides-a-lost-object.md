# One node's earlier index hid a lost object from `set accept-loss`

## Found by

`TestAnArchiveThatGoesBackToBeforeARewriteLosesNothing`, which failed in about one run of ten on crowded cores.

## How it showed

Objects were rewritten after a trim, and the archive then went back to a copy from before. `set accept-loss` reported no loss and did nothing. The cluster stayed degraded,
and two of three nodes could not read those events. None was lost.

## Cause

One node had yet to fetch the new objects' indexes. It found the earlier objects, which cover the same log entries. The survey keeps its findings by extent,
and one node that finds an object shows that it is not lost. So nothing was written again.

## Fix

If the committed run has taken the place of a node's index, and its object is missing, the node reports the earlier object as a copy to save events from.
A whole local copy with another name was reported that way already.

## What was rejected

To report the node's own object as missing would have counted readable events as lost. To leave it out of the survey would have shown a hole if every node was behind.

## Cost

Such a node looks for one more object, and reads the earlier one through.

## Test

`TestAnArchiveThatGoesBackLosesNothingBesideANodeWithTheEarlierIndexes` in `internal/server`, which fails without the fix.
