# A burst of HTTP or gRPC reads took gigabytes of a door's memory

## Found by

An independent test of the limits, on real processes.

## How it showed

Four connections each sent 1,024 reads of a large stream, and took every reply at once. The server grew to 5 GiB in ten seconds.

## Cause

A page was counted only after it had been copied and decoded, and had waited for two turns. All the pages of a burst piled up before that.

## Fix

`heldReply` counts a reply before it is copied, and its items before it is decoded. A page that does not fit is dropped, and a small one is asked for instead.

Pages are now counted for longer, so the room for those of full size went from 64 to 128 MiB. In a burst, a server makes some pages in vain, and a few reads may be answered "unavailable".

## Test

`TestABurstOfPagesIsCountedBeforeItIsCopied` and `TestAConnectionThatReadsNoRepliesHoldsLittleAndKeepsItsLeases` in `internal/door/web`.
