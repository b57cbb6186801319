# Each connection that sent a large append kept up to 9 MiB of a door's memory

## Found by

An independent test of overload.

## How it showed

300 workers each appended 4 MB through one gateway. It peaked at 2.8 GiB, and kept all of that while idle.

## Cause

A connection's read buffer doubled until the frame fitted, and never shrank. Scratch slices kept earlier buffers alive
too. Nothing counted a frame until all of it was read.

## Fix

A door's connections keep at most 4 KiB for reading, and borrow larger buffers and the scratch slices from pools. A
frame of over 512 KiB first waits for room for all of it, of which the door has 256 MiB and one key may take 192.
Meanwhile the door tells the client that it is receiving. The same test now peaks at 462 MiB.

Counting bytes as they arrive was rejected, since half-read frames could wait for each other. A refusal would have the
client send all of it again.

## Cost

Large appends may wait at a door that is busy with others. A client that sends many of them very slowly delays those of
its own key. A busy connection is read 64 KiB at a time, not 256.

## Test

`TestALargeFrameWaitsForRoomAndGivesItBack` and `TestConnectionsThatShareBuffersGetTheirOwnBytesAndKeepNoLargeOne`.
