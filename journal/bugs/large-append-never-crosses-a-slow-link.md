# Python and TypeScript never finished an append that needed over a minute on the wire

## Found by

An independent test of the clients.

## How it showed

At a steady 64 kB/s, an append of 4 MiB was not stored after 140 s.

## Cause

The door's read deadline covered a whole body, or a whole request of a stream. Its write deadline covered a whole reply.

## Fix

Each read of a body moves the deadline, at most once a second. After the body has ended it is left alone, since with
HTTP/1 it would cut off a long reply. A reply is written 128 KiB at a time.

## Cost

A client can keep an upload open for as long as it sends a byte a minute, within [its
share](stalled-uploads-shut-out-other-clients.md).

## Test

`TestABodyMayTakeAnyTimeWhileItArrives` and `TestAClientThatTakesALargeReplySlowlyIsKept`.
