# A bucket at its quota could not be pruned

## Found by

An independent test of the outside services, on real processes.

## How it showed

The bucket refused every upload, even an empty one. Each prune failed and freed nothing, and so each backup failed too.

## Cause

A prune stored its mark before it deleted anything. And its rewrites ended at the first that did not fit.

## Fix

If the mark is refused, the prune deletes the older backups' states, which need no mark, and tries again. It rewrites
the runs that keep the least first.

No run is deleted without the mark, because an older backup that is still being taken would then be listed without its
runs. So a bucket that is over its quota by more than those states still needs room for one empty object, and the error
says so. [A later fix](bucket-that-takes-no-upload-cannot-be-pruned.md) frees the earlier chains too.

## Cost

None.

## Test

`TestARepositoryAtItsQuotaCanBePruned` in `internal/testing/operations`.
