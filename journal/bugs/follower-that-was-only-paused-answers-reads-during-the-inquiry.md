# A follower that was only paused answered reads during the inquiry

## Found by

An independent test of the fixes for old and damaged disks.

## How it showed

Two servers came back from images, and one of them led and waited for the storage nodes. The third had only been paused, and answered reads that lacked a confirmed event.

## Cause

A server held reads back only while its own process had seen no proof.

## Fix

A leader that has needed a marked vote marks its read indexes. A follower that gets one holds its clients' reads until it has applied an entry with data of that term or a later one.

## Cost

None for an ordinary failover. Release 0.7 neither sets nor reads the mark, so the fix is whole once every server runs this release.

## Test

`TestAPausedFollowerAnswersNoReadDuringTheInquiry` in `internal/testing/nodesim`. `OWN_DOUBT` in `models/halt.pml` is the old rule.
