# The Go client never finished an append that needed over a minute on the wire

## Found by

An independent test of the doors.

## How it showed

At a steady 60 kB/s, the door closed the connection 60 s into each try to send 4 MiB.

## Cause

The deadline was set when a frame began, and so bounded the whole frame. The other way, only the end of a whole write
counted as progress.

## Fix

Bytes that arrive move the deadline, and an outbox writes 128 KiB at a time.

## Cost

A client can keep a frame open for as long as it sends a byte a minute. [Its memory is
bounded](large-appends-take-a-doors-memory-for-good.md).

## Test

`TestAFrameMayTakeAnyTimeWhileItArrives` and `TestASlowReaderOfOneLargeFrameShowsProgress`.
