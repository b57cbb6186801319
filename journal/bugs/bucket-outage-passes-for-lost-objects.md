# An outage of the bucket passed for the loss of every object

## Found by

An independent test of the outside services.

## How it showed

A proxy before the store answered 404, or the nodes had a mistyped prefix. `set accept-loss` listed intact streams, and `--accept-risk` deleted them.

## Cause

One failed read was taken for a verdict. The S3 library reports any 404 as a missing key, and the check that the archive is present passed for every bucket.

## Fix

An object counts as missing or damaged only if a listing succeeds and agrees, the listing shows [a sign of this set](empty-bucket-passes-for-the-archive-after-a-trim.md), and a majority finds a probe there. Anything else refuses the command. A reply that ignores its range is refused too, so a maintenance page is not taken for damage.

## Cost

`accept-loss` lists the archive once for each object that fails to read.

## Test

`TestAnEmptyBucketIsNeitherTheArchiveNorALoss` in `internal/storage`.
