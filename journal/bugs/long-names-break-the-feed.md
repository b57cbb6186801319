# With long stream names, the Go client's feed failed for good

## Found by

An independent test of the readers, on real processes.

## How it showed

With 1,000 names of 255 bytes, a page failed with "a compressed block is damaged", on every try.

## Cause

A storage node counted each name as 32 bytes and filled 4 MiB. With the real names, the heads came to more than the 16
MiB that a client unpacks.

## Fix

In pages of 4 MiB a name counts as 112 bytes, which keeps the worst page under 15 MiB.

## Cost

Such a page holds about a quarter fewer events of 200 bytes if each is of another stream.

## Test

`TestALargePageOfLongNamesCanBeUnpacked` in `authority/replica`.
