# An upload through a proxy on a slow link never ended

## Found by

An independent test of the fixes for slow links, on real processes.

## How it showed

A proxy on the same machine took megabytes at once, and passed them on slowly. Each try was given up while its bytes
were still crossing the link.

## Cause

Progress is counted as the bytes are read for sending. After the last of them, the store had a fixed time to answer,
however much the buffers on the way held.

## Fix

A request that timed out after it had moved gets twice the time on its next try. So a part of 16 MiB may take 144 s
after its last byte has been taken. A longer wait in buffers still fails, since the client cannot tell it from a store
that hangs.

## Cost

An upload of 16 MiB to a store that takes the bytes and hangs is given up after 252 s, where it was 108 s.

## Test

`TestAnUploadThatWaitsInABufferIsGivenLonger` in `internal/storage/archive`.
