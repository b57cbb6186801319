# Events that compress well stopped appends on a disk that was nearly empty

## Found by

An independent test of the fixes to the reserve. It was never released.

## How it showed

On disks with 445 MiB free, appends stopped for 6 to 8 s after each 190 MB of events that took almost no space. The status said that the disks were full.

## Cause

Since an earlier fix, a window's events count at their uncompressed size until they are in a run. The window was still cut only at 256 MiB, or after 5 s with no append.

## Fix

The leader cuts the windows once an open one counts for half of the room that a majority has beside its reserve, and for at least 16 MiB. Counting less would bring the earlier fault back, since only sorting shows how well a run compresses.

## Cost

While most nodes of some set have under 512 MiB beside their reserve, all sets get smaller runs. With under about 32 MiB, appends can still pause while a window is sorted.

## Test

`TestEventsThatCompressWellDoNotStopAppendsOnADiskWithLittleRoom` in `internal/authority/replica`.
