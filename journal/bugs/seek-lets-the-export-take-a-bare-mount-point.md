# After a seek, `--new-folder` took a bare mount point again

## Found by

An independent test of the export's fixes.

## How it showed

The flag had stayed in the command line. After `group seek --start` the export started with its share not mounted, and retention deleted 100 events that the real folder lacked.

## Cause

A seek replaces the saved positions, so it is unknown whether the group had been read. The export took that for no.

## Fix

An empty place is taken only if no share has any cursor.

## Cost

A group that has been moved cannot begin a Parquet export, which no seek moves anyway.

## Test

`TestABareMountPointIsNotTakenForTheFolder` in `cmd/driftproof-export`.
