# A prune failed beside a subfolder in the bucket

## Found by

An independent test of object storage.

## How it showed

After any erasure, each prune failed with "The specified key does not exist".

## Cause

A listing passed a subfolder on as an object, and the test for versioning asked for it.

## Fix

Listings leave subfolders out.

## Cost

None.

## Test

`TestASubfolderIsNoObject` in `internal/storage/archive`.
