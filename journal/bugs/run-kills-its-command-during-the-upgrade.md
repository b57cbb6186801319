# A new Go client's renewals were dropped by a crowded door of 0.6.0

## Found by

An independent test of the operator's tools, in two trials.

## How it showed

During the rolling upgrade, the new `run` killed 5 to 7 of 20 commands in a minute, in a healthy cluster. After the nodes had gone back to 0.6.0, 1,600 rebuilt workers had 416 to 755 suspensions in 25 s.

## Cause

At a door with over 500 clients, the client of 0.7.0 renews on its path. A door of 0.6.0 opens that path, takes the renewal for padding, and answers as for a probe. So the path seemed sound, and the client even put off its next dial.
The same held for acquires, releases and the pieces of a larger append.

## Fix

A client uses a new message only once a door has said that it is known. A path may lead to any door, so the client opens none until a `Welcome` gives version 7, after which no door of 0.6.0 can serve.
Copies of late renewals still go as datagrams, since 0.6.0 knows those.

Keeping the path for whole appends alone would have needed a second meaning of "the path works" in eleven places of the holder, the chooser and the driver, for the length of one upgrade. A client with no path is a case that is well tested already.

## Cost

Until `upgrade finish`, a rebuilt Go worker sends its appends over its connection. That costs a gateway 35 to 40 µs an event in place of 20 to 22, by the figures of `bench/languages` for Go without UDP. So the changelog tells a fleet near its gateways' limit to rebuild afterward.

## Test

`TestNoPathIsOpenedUntilEveryDoorTakesCallsOnIt` in `internal/client/driver`. With the fix, the two trials killed no command and had no suspension.
