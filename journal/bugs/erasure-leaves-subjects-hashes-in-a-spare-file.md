# An erasure left the subjects' hashes in a spare file

## Found by

An independent test of stored history.

## How it showed

After `erase` had ended, the followers' folder `spare` held the whole old index of an archived run, if that had over 1 MiB.

## Cause

The spares were purged at the end of the step on the disks. The indexes of archived runs are replaced later, and each then became a spare.

## Fix

The erasure's [last step](../erasure.md#the-old-indexes) purges the spares again. A node that comes back on an old disk repeats that step too.

## Cost

A node gives up its spares twice for each erasure.

## Test

`TestAnErasureEndsOnceANodeIsRidOfItsOldIndexesAndSpares` in `internal/storage`.
