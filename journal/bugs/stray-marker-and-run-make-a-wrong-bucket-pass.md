# A stray marker made a wrong bucket pass for the archive

## Found by

An independent test of the archive's checks, on real processes.

## How it showed

One wrong bucket stood in during the first marker's upload, and then during the uploads of two runs. The nodes dropped the second run, whose events were only in the wrong bucket. No release had markers.
If the swap came at a new cluster's very first marker, the wrong bucket became the archive.

## Cause

The marker was one upload, which can go astray like any other. Nothing told that copy from the real one.

## Fix

A marker is two objects with one random name, each sent in one request. The second is written only after a listing has shown the first beside the committed runs, so a wrong bucket gets at most one of them.
An operator's marker is still one object, under a name that no node writes. A process that has seen the marker also refuses to survey a bucket without it.

We did not demand every committed run in each listing. One lost object would then stop all archiving, and two would keep each other from being put back.

Before the first commit, a process keeps to the bucket from which it first read a run back. A bucket that is wrong from a cluster's first upload on cannot be told from the right one, and its events are safe there.

## Cost

One more object for each set, and two more requests, once.

## Test

`TestAStrayMarkerAndAStrayRunDoNotMakeABucketTheArchive` and `TestABucketThatIsSwappedInAtTheFirstMarkerTakesNoRun` in `internal/storage`.
