# A cursor with `*` skipped items that the source still had

## Found by

An independent test of the connectors, on a real NATS server.

## How it showed

A stream's newest message expired by its own time to live. NATS then lost its unsynced tail, and used the numbers again. The message at the cursor's number expired once more, and the next worker
went on after it. The new messages below that number were never stored.

## Cause

[An earlier fix](partition-stops-though-a-worker-ran-when-its-last-item-went.md) let a cursor say that its last item was gone, and then nothing was compared. That is sound for `~`, since any older
item shows that the source has gone back. With `*`, older items were expected.

## Fix

That fix is undone in all four clients, together with `SourceInfo.NewestDropped`, which no release had.

The cursor could name the newest item that is still kept, and have that compared. But a grant knows only the items that it has read, so every connector would have to find that item and report it. We did not build that.

## Cost

A partition whose last stored item is dropped before older ones stops at its next grant again, unless `NeverReuses` is set. That is a known issue.

## Test

The story "its deletion before older ones vouches for none of those" in `clients/conformance/testdata/sources.json`, which all four clients follow.
