# Eight HTTP readers took nearly all of a server's cores

## Found by

An independent test of readers.

## How it showed

Eight connections that read over HTTP/JSON in a loop kept 1.85 of a server's two cores busy. With the Go client it was 1.03.

## Cause

Only the making of a page took a turn. The door then parsed it, sized it and coded it again outside any turn.

## Fix

A server's door does those three steps in the readers' turns, for pages of 16 KiB or more, over HTTP and gRPC alike
(`door/turns.go`, `door/web/turns.go`). JSON goes into reused buffers. The same load now keeps 1.34 to 1.39 cores busy. Encryption, the writes to sockets and the garbage
collector still run outside turns, which [now rest for them](../eased-promises.md#readers-half-of-the-cores).

## Cost

Readers over HTTP or gRPC at a server's door get less of its cores, and so read more slowly. Gateways are as before.

## Test

`TestADoorWorksOnALargePageOnlyInAReadersTurn` in `authority/replica`.
