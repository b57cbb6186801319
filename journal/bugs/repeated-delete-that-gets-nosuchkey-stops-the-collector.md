# A repeated delete that got `NoSuchKey` kept the collector failing

## Found by

An independent test of the suspected bugs.

## How it showed

The reply to a delete was lost, and the store answered the repeat with `NoSuchKey`. The status stayed degraded.

## Cause

The S3 bucket passed that refusal on, though the object was gone as asked.

## Fix

It counts as success. `NoSuchBucket` still fails.

## Cost

None.

## Test

`TestDeletingAnObjectThatTheStoreSaysIsGoneSucceeds` in `internal/storage/archive`.
