# A long job began again whenever one call to a disk took over 5 s

## Found by

It was a known limit of [the work on hung disks](../hung-disk.md).

## How it showed

On a storage node whose disk stalled for some seconds now and then, a digest, a backup or a merge that took longer than the time between two stalls never ended.

## Cause

Every call fell silent after the same 3 s, and its caller gave up 2 s later. That suits a read, which another node can answer at once.

## Fix

A node remembers the longest stall that its disk has come back from. A long call falls silent only after twice that, and after two minutes at the most. Reads and lists of runs still do after 3 s.

## Cost

If a disk that has stalled before hangs for good, a long job waits up to two minutes before it fails or goes to another node.

## Test

`TestALongCallOutlastsAStallThatTheDiskHasHadBefore` in `internal/storage`.
