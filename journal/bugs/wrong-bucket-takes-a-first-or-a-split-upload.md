# A wrong bucket kept erased events from a set's first upload, or from one whose requests were split

## Found by

The [earlier fix](late-or-stray-upload-keeps-erased-events.md), which left both cases. Tests of storage nodes against two S3 mocks at one address then showed them.

## How it showed

1. A wrong bucket answered until a set's first run had gone there. The set then took the right bucket for its archive and said nothing, and erasures ended without the first one.
2. The address led to a wrong bucket for the request that begins an upload and for its parts, and to the right one for the requests between. The wrong one kept the run.

## Cause

1. The marker, which ties a set to a bucket, was written after the first run.
2. The node checked where the upload's note was, and that is another request than the one that begins the upload.

## Fix

1. The marker is written first, and a majority of the set sees it. So a bucket that has events is the archive, and archiving and erasures wait while it is away. A probe takes the first run's place as the object beside which each half of the marker must be listed. A later set's first marker goes only beside another set's run.
2. Before the first part, the node copies the marker into the upload with `UploadPartCopy`. That one request succeeds only in a bucket that has both, and no other bucket knows the upload. The real first part then replaces the copy.

More listings would only have needed more switches. `ListMultipartUploads` cannot show an upload and a marker in one answer.

## What cannot be fixed

A bucket that answers from the first write on [is the archive](stray-copies-of-every-run-make-a-wrong-bucket-pass.md). If the operator then moves the archive, the old bucket is at no address that a node knows, so only the operator can empty it.

A store that refuses `UploadPartCopy` has no request that names both an upload and another object. The second case remains there, since to refuse such a store would stop clusters that use one today. Stores do not agree on how to refuse, and SeaweedFS answers 400 for a missing object. So a node goes on without the copy only if none has worked since it started, and the store says 501 or has refused three uploads.

## Cost

One more request for each run with events, and a probe and two listings once for each set. A wrong bucket that has taken only the marker now holds up archiving, until the operator creates the marker that the status names. So does a bucket of an earlier release that has no marker and lacks several objects, before they are put back.

## Test

`TestABucketThatHasTakenTheFirstEventsIsNeverLeftBehind`, `TestAWrongBucketTakesNoEventsThoughItGetsEveryRequestOfAnUpload` and `TestABucketThatCannotCopyPartsTakesRuns` in `internal/storage`, and `TestS3TakesAnUploadOnlyBesideTheObjectThatWasNamed` in `internal/storage/archive`, against SeaweedFS.
