# `group skip --trimmed` could not pass a marked gap

## Found by

An independent test of the fixes of repairs.

## How it showed

A group met [a gap](old-log-commits-an-entry-with-no-bundle.md), and stayed stopped after the skip had succeeded. No
release had this bug.

## Cause

A gap counted as trimmed by a log entry that is still to come, which no skip of what is gone so far covers.

## Fix

It counts as gone since the end of the stretch of the log that holds it.

## Cost

A skip that is given after the events were lost, and before the loss is accepted, covers them too.

## Test

`TestALostBundleCostsItsStreamsNoEarlierEvent`.
