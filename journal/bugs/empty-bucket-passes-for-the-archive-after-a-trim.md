# One trim made an empty bucket pass for the archive

## Found by

An independent test of the outside services.

## How it showed

The S3 server came up without its volume. After one archived run had been wholly trimmed, the nodes moved new runs into the empty bucket and deleted their copies.

## Cause

A run with no events skipped the check of the destination, so that it could replace an only object that was lost. Once committed, it was the sign by which the next upload knew the archive.

## Fix

Once a cluster has archived a run, nothing is uploaded to a place that shows no sign of that, so a wrong place never gains one. A new run with events needs a committed object there, and one with events if there is any. A set that has archived nothing is given the names of a few objects of the other sets. A run that is put back, or has no events, may rely on a marker instead. In a bucket that is a small object, which a set writes after an upload has been checked. In a folder it is the cluster's own folder, as before.

Nothing can tell a wrong bucket from the right one before the cluster's very first upload.

## Cost

One more object for each set in a bucket, which earlier releases ignore. If a bucket loses everything, the operator creates that object by hand.

## Test

`TestAnEmptyBucketIsNeitherTheArchiveNorALoss`, `TestABucketThatHasLostEveryRunIsKnownByItsMarker` and `TestASetsFirstRunGoesOnlyWhereTheOtherSetsRunsAre` in `internal/storage`. The simulation has no bucket, so it does not reach this.
