# A stale read from the end needed a majority

## Found by

An independent check of a record of requests against the promises.

## How it showed

Without a majority, `read --stale --last 0` failed, though `--last 1` worked.

## Cause

The command found the stream's end with `Describe`, which is never stale.

## Fix

It reads the last event instead, as stale as the read itself. That fetches one payload more.

## Test

The test of reads without a majority in `cmd/driftproof/streams_test.go`.
