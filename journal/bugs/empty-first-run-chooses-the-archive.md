# A run with no events made a wrong folder the archive

## Found by

An independent test of clients' records under faults, on real processes.

## How it showed

Every node saw a wrong shared folder for 2 s. A drained set's run with no events went there, as the cluster's first upload. With the right folder back, another set never archived, and no erasure ended.

## Cause

The first committed run is the sign by which all sets know the archive. That holds for a run with no events too, or else a trim would let an empty bucket pass.

## Fix

A run with no events is not uploaded until some run of the cluster has been committed. It takes almost no room meanwhile. A wrong place that takes the first run with events [still becomes the archive](stray-copies-of-every-run-make-a-wrong-bucket-pass.md), and then rightly has to be copied.

## Cost

None.

## Test

`TestARunWithNoEventsDoesNotChooseTheArchive` in `internal/storage`.
