# With no leader, an `AppendStream`'s requests waited out each other

## Found by

An independent test of the doors.

## How it showed

Five requests that were sent together were answered after 10, 20, 30, 40 and 50 s.

## Cause

Each one's timeout began when the one before was answered.

## Fix

It begins when the request arrives.

## Cost

None.

## Test

`TestAStreamsRequestsDoNotWaitOutEachOther`.
