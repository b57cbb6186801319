# A removed storage node was never barred if the servers restarted just afterward

## Found by

An independent test of upgrades and certificates, on real processes.

## How it showed

All servers restarted within 3 s of the end of a `set replace`. The old node's certificate stayed good.

## Cause

The state forgets a storage node that has left, and the servers knew of it only in memory.

## Fix

Before the leader logs a replacement, a removal or a cancellation, it notes in the roster the nodes that may leave. Any leader bars a noted node that
nothing lists. The note is the entry that a lifted bar already had, so no format changes.

We did not make the command wait for the bar. A replacement ends by itself after its command was interrupted, and the bar could still be lost then.

Each note adds some 15 bytes to every write of the log, and replaces the secrets of datagrams once more.

## Test

`TestAStorageNodeIsBarredThoughAllServersRestartAsItLeaves` in `internal/testing/nodesim`, which asks every node.
