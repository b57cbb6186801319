# A paused Parquet export replaced another copy's file on Ceph

## Found by

An independent test of the export.

## How it showed

One copy was paused while it uploaded a file of over 16 MiB. Another wrote a longer one, and then the next. The first woke and replaced the longer file, so 100 events were in no file.

## Cause

The check at the start tried only a single request. Large files went in parts, and Ceph 16 ignores `If-None-Match` on the request that joins them. The archive's writes also drop the condition if a store says that it lacks it.

## Fix

Each file goes in one request, by `Archive.PutIf`, which never drops its condition. Such a request can last long, so the check now pauses one in the middle while a second writes the same name.

## Cost

A file in a bucket can have 4 GiB at most, and a failed upload begins again from its first byte. A proxy must take requests of that size. MinIO locks the name during the request, so the copy that took over from a paused one waited about 20 s longer there.

## Test

`TestALargeFileGoesInOneRequestWithItsCondition` and `TestAStoreThatTestsTheConditionOnlyAsARequestBeginsIsRefused` in `cmd/driftproof-export`. The trial with a pause passed on Ceph 16.2.15, MinIO and SeaweedFS.
