# A door kept a page of memory for each connection that had ever read one

## Found by

An independent test of overload.

## How it showed

1,000 workers each read 1 MB once and stayed connected. The idle gateway had 1,087 MiB.

## Cause

An outbox kept both of its buffers, of up to 4 MiB each, for the next write.

## Fix

A door's outboxes give any buffer of over 4 KiB to [the shared pools](large-appends-take-a-doors-memory-for-good.md)
once it is written. The same test now leaves 38 MiB.

## Cost

None was seen.

## Test

`TestConnectionsThatShareBuffersGetTheirOwnBytesAndKeepNoLargeOne`.
