# A late or a stray upload kept erased events

## Found by

Both were known limits, of the fixes for [a removed server](removed-server-uploads-erased-run.md) and for [an empty bucket](retried-upload-lands-in-an-empty-bucket.md).

## How it showed

A node was paused with an upload all but sent, and was removed. After an erasure it woke, and the object stayed for two minutes. And a wrong bucket that stood in during an upload kept that run through every erasure.

## Cause

A run of up to 16 MiB went in one request. Nothing can call such a request back, and any bucket takes it.

## Fix

Every run with events now goes as a multipart upload, which begins before it has any bytes. An erasure aborts it, and a request that comes later fails. One that begins after the erasure is refused by the peers, as before. An erasure that has deleted what an upload left lists the archive again, since that upload may have ended just before.

Before it sends the first part, the node needs one listing that shows both the upload's note and the set's marker. Another bucket does not know the upload, and refuses its parts.

An earlier attempt had the node record each upload that it then could not find, and made erasures wait for the operator. That took a paused uploader whose object had rightly been deleted for a stray one, and blocked all erasures. It also missed a node that was killed before it looked. Now a missing note only fails that one upload.

## What is left

Two ways for a wrong bucket to take a run [were closed later](wrong-bucket-takes-a-first-or-a-split-upload.md).

## Cost

Four more requests and one listing for each small run, and one listing for each large one.

## Test

`TestAnUploadThatWasAllButSentFailsAfterAnErasure`, `TestAWrongBucketTakesNoEventsWheneverItIsSwappedIn` and `TestAPausedUploadThatIsDeletedHoldsUpNoErasure` in `internal/storage`.
