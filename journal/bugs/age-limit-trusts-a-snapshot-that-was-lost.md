# An age limit trusted a snapshot that an accepted loss had taken

## Found by

An independent test of workers' states beside accepted losses. Release 0.7.0 has the fault too.

## How it showed

The archive lost the object with a block's latest snapshot, and `set accept-loss` left a gap there. The inbox was still whole, and could have rebuilt the state. Its age limit then deleted the events that the lost snapshot had included, while the status was healthy.

## Cause

A snapshot counted as whole if its parts lay between the stream's first and next numbers. A gap changes neither, and the state did not know which streams had gaps.

## Fix

From version 8, the entry that accepts a loss says from which number each stream is whole, and an inbox keeps that for each stream of snapshots that it lists. `SnapshotIncludes` is the one place that judges a snapshot.

A second independent test showed that a restore of a backup from before version 8 trusted such a snapshot again. A restore now takes the gaps from the backup's runs and its accepted holes, once the state has the new version.
`TestARestoreTrustsNoSnapshotThatLiesInAGap` shows that.

We did not doubt every snapshot after any loss, since a quiet block may not take another for a long time, and the status would then warn of states that are whole.

## Cost

The state has one more number for each stream of snapshots. A loss that was accepted before version 8 is not known in this way, so the upgrade steps say what to do about it.

## Test

`TestASnapshotThatALossHasTakenAPartOfIncludesNothing`, which failed without the fix.
