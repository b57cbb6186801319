# A restore wrote bytes that it had not checked

## Found by

An independent test of the system against a faulty S3 server.

## How it showed

The bucket ignored one `Range` header during a restore. The restore said that the backup was sound, and the new cluster gave 4 of 100 events.

## Cause

A restore checked one read of each run, and copied another. The S3 client also took a whole object for the range that it had asked for.

## Fix

A restore checks each file that it has written before it gives the file its name. The S3 client refuses a reply that begins elsewhere than was asked, and asks again.

## Cost

A restore reads each file that it writes once more, mostly from the page cache.

## Test

`TestARestoreChecksTheBytesThatItWrites` in `internal/testing/operations`. `TestAReplyThatIgnoresItsRangeIsAskedForAgain` in `internal/storage/archive`.
