# Slow senders of large appends delayed quick ones with the same key

## Found by

An independent test of the fixes of the doors.

## How it showed

Dozens of workers sent appends of 4 MB at 50 kB/s. A worker on a good link, with the same key, waited behind them with an append of 900 KB, for 1 to 2 s in our runs. It now takes 45 ms.

## Cause

A large frame takes [room for all of it](large-appends-take-a-doors-memory-for-good.md) when it begins, and keeps that however slowly
it arrives. Slow senders could hold all of their key's room.

## Fix

A door reads the first 256 KiB of a large frame before it asks for room. If that took over a second, or the connection's last large frame
was as slow, the sender is slow. The slow senders of a key share 128 MiB of its 192.

Dropping slow senders was rejected, since a crowd on one slow link would then never finish.

## Cost

Slow senders have a third less room, and still wait for each other. A connection that waits holds 256 KiB. Senders that begin quickly and
then slow down, or the slow senders of two keys together, can still take all the room.

## Test

`TestSlowSendersLeaveRoomForAQuickOneOfTheirKey` in `internal/door`.
