# A late write of the bookmark made the Parquet export write events again

## Found by

An independent trial of a suspicion that the journal had recorded.

## How it showed

A proxy answered a write of the bookmark with 504, and delivered it after the next. Once the old files had been taken away, a restart gave 400 rows for 300 events.

## Cause

The bookmark was replaced with no condition.

## Fix

It is replaced only by a later one, and only if it still has the text that its writer has read. A bucket checks that with `If-Match`. In a folder each writer deletes the others' temporary files before it compares.

## What is left

A kill, or a full disk, between a file and its bookmark still leaves the bookmark behind until it can be written. If that file is then taken away, the store is just as if the kill had come before the file, so no order of writes tells the two apart. The manual therefore still says to leave a file that is past the bookmark.

## Cost

A bucket must obey `If-Match`. Each file takes two or three more small reads.

## Test

`TestAWriteOfTheBookmarkThatArrivesLateChangesNothing`, `TestAHolderThatWasPausedLeavesTheBookmarkAtTheLastFile` and `TestOfManyWritersToAFolderOnlyOneReplacesAText` in `cmd/driftproof-export`.
