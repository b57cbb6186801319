# One client's stalled uploads made a door refuse all other HTTP appends

## Found by

An independent test of the doors.

## How it showed

Beside 70 uploads that had stalled after 4 MiB, another client's append of 100 KB was refused 30 times in 30 s.

## Cause

The budget for bodies refused whichever call crossed its limit, whoever held the rest.

## Fix

Three quarters of the budget go to anyone. The next eighth is for connections that hold no more than an even share of a
quarter. The last is for such keys, since one client can open many connections.

## Cost

One client is refused from 192 MiB on, not 256. A body of over 2 KiB takes a lock for each read.

## Test

`TestAFloodOfBodiesLeavesRoomForOthers`.
