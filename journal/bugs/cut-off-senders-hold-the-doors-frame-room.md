# Slow or cut-off senders held a door's room for large frames

## Found by

An independent test of the fixes of the doors.

## How it showed

24 workers lost their network in the middle of appends of 4 MiB. A healthy worker's append of 70 KiB then waited 59 s,
and one without UDP lost its lease. No release had this bug.

## Cause

[The room](large-appends-take-a-doors-memory-for-good.md) was needed for any frame of over 64 KiB, and a silent holder
kept it for a minute.

## Fix

A frame of up to 512 KiB needs no room, and gives its buffer back once it is read. While anyone waits, a holder that is
silent for 5 s is dropped.

## Cost

Each connection can hold 512 KiB in the middle of a frame. Larger appends waited behind many slow senders of the
same key, until [those got a smaller share](slow-senders-delay-quick-ones-of-their-key.md).

## Test

`TestASilentSenderGivesUpItsRoomToOneThatWaits` and `TestALargeFrameWaitsForRoomAndGivesItBack`.
