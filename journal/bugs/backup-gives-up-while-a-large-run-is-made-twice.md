# A backup gave up while a large run was made twice

## Found by

An independent test of large data.

## How it showed

Every backup ended with "it sent nothing for 1m30s", once a run that took that long to read had one trimmed event.

## Cause

Such a run is written a second time, to check the node's memory, and that pass sends nothing. Nor does a pass over the parts of a run that the backup does not need.

## Fix

For as long as the export reads blocks, it sends a record every 2 s that names the present set again. Readers of the format already ignore that. A timer alone was rejected, since a node that hangs would then never be given up.

## Cost

Ten bytes for each 2 s. The format's version is the same.

## Test

`TestAnExportShowsProgressWhileItMakesARunASecondTime` in `internal/storage`, and `TestASignOfProgressReachesTheCallerAtOnce` in `internal/backup`.
