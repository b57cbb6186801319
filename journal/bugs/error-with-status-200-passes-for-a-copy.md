# An error with status 200 passed for the proof of an upload's bucket

## Found by

Reading the code.

## How it showed

S3 may answer a copy with status 200 and an error in the body. That passed for proof that an upload had begun in the right bucket.

## Cause

Only listings were checked for such a reply. A proxy's own page also passed for an upload, a part, an abort or a deletion, and so for the deletion of an old version in an erasure.

## Fix

Every reply with status 200 must be the document that its request calls for, or empty if it calls for none. An object's own bytes are left to their checksums.

## Cost

None.

## Test

`TestAnErrorWithStatus200IsNoSuccess` in `internal/storage/archive`.
