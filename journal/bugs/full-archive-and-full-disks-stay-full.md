# Trims freed nothing once the archive and the disks were both full

## Found by

An independent test of the fixes for full disks, on real processes.

## How it showed

The archive filled, and then the disks did, with runs that could not be uploaded. Most archived events were then
trimmed. No space came back, and appends waited for good.

## Cause

An object goes only once its smaller replacement is uploaded. That is written on the local disk first, and could not
touch the reserve unless it kept under 1 MiB. The disk, in turn, could be freed only by an upload.

## Fix

While the archive has a problem, replacements may take up to 64 MiB of the reserve together, if half of it stays free. A
replacement that is larger still waits, and its message says to trim more or add space.

## Cost

During an outage that lets reads through and no uploads, one node can be 64 MiB into its reserve.

## Test

`TestTrimsFreeAFullArchiveWhenTheDiskIsFullToo` in `internal/storage`.
