# The Parquet export began again after a proxy had answered 404

## Found by

An independent test of the export.

## How it showed

A proxy lost its route for five seconds. The next grant found no bookmark and no first file, so it wrote the history again: 900 rows for 500 events.

## Cause

The export looked for a file with a HEAD, whose reply has no code. It took any 404 for a missing file, and a missing bookmark for a new share.

## Fix

It asks with a ranged GET, and only `NoSuchKey` means that a file is missing. A missing bookmark is an error in any case.

## Cost

None. A small file now takes one request where it took two.

## Test

`TestAProxysOwn404IsNoMissingFile` and `TestOnlyTheFirstOfTwoHoldersWritesAFileAndTheBookmarkOutlastsIt` in `cmd/driftproof-export`.
