# Nothing was archived on a share whose clients cache listings

## Found by

An independent test of the archive's checks, on real processes.

## How it showed

Three servers mounted one folder with rclone, and no run ever moved. No release had this bug.

## Cause

A node asked its peers for a new probe once, at once, and then deleted it.

## Fix

A probe that is not found stays, and the node asks for the same one for as long as it finds it itself. It is kept only in a bucket or on a known network file system, so that nothing is left under a mount point. The collector spares probes for an hour.

Our first attempt left a probe behind in each round while the store answered every read with 404. A node now deletes the probe that it replaces.

## Cost

A run moves a few cache times later. Each process may leave one object of 98 bytes for each set until the collector takes it.

## Test

`TestAnArchiveThatShowsObjectsLateTakesRuns` and `TestProbesThatNobodyFindsDoNotPileUp` in `internal/storage`.
