# A backup failed for one storage node that had no room for a temporary file

## Found by

An independent test of the operator's tools.

## How it showed

One node of three had 280 MiB free, and had to write a large run anew without a trimmed event. Every third backup failed, and the set's other nodes were not asked.

## Cause

Only a damaged run sent the server to another node. Any other failure, such as that of a scratch file or of the check for faulty memory, counted as the set's answer.

## Fix

A backup fails only if no node of some set can give its events. Every failure of an export that is not the caller's own now names the node, and leaves the run to another. So does a node that has merged the place where the last one left off.
A node that failed at one run is asked again for a later one.

## Cost

None.

## Test

`TestExportNoticesARunThatComesOutOtherwiseASecondTime` in `internal/storage` requires the code that sends the server on. A failure of a scratch file takes the same path.
`TestABackupAsksAgainForAsLongAsItGetsFurther` in `internal/authority/replica`.
