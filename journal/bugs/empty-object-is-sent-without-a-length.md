# Over plain HTTP, a store that wants a length took no run

## Found by

An independent test of the archive's fixes, on several real stores.

## How it showed

With `rclone serve s3` at an `http://` address, every upload failed with `MissingContentLength`, so nothing was archived
and no erasure ended. In b4c77bc that hit only runs of over 16 MiB, and prunes.

## Cause

Without TLS, the S3 library gives an empty object a streaming signature, and sends it in chunks with no length. Every
upload now begins with an empty note.

## Fix

An empty object is sent with an unsigned payload. Its MD5 is still in the signed headers.

## Cost

None. Amazon's own S3 was not tried.

## Test

`TestAnEmptyObjectIsSentWithItsLength` in `internal/storage/archive`.
