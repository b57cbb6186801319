# An erasure waited for a bucket that took no upload

## Found by

An independent test of the suspected bugs.

## How it showed

All archived events were trimmed and had left a bucket that was over its quota. The erasure did not end.

## Cause

It needed the run's empty replacement to be committed, and so uploaded.

## Fix

If a run has no kept event, it is enough that its object is gone. A run that keeps some events still needs its upload, since the object is their only copy.

## Cost

None.

## Test

`TestAnErasureOfAllArchivedEventsNeedsNoUpload` in `internal/storage`.
