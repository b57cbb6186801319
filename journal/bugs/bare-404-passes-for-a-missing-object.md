# A proxy's 404 passed for a missing object

## Found by

An independent test of the operator's tools, on real processes.

## How it showed

After one such answer, a prune said that a sound backup could not be restored. A deletion that got one counted as done, so a prune could leave erased events.

## Cause

The S3 library makes up the code `NotFound` for a 404 that has none, and we took that for the word of the store.

## Fix

Only `NoSuchKey` means that an object is missing. Any other 404 is a failure, and is tried again. The reply to a HEAD has no code, so a GET of one byte now decides whether a delete marker covers a version. The probe for versioning keeps its HEAD, since it needs only the headers.

## Cost

A store that sends no code for a missing object would no longer work.

## Test

`TestAProxysOwn404IsNoMissingObject` in `internal/storage/archive`.
