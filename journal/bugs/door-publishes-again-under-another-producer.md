# A door published one call again under another producer

## Found by

Twelve HTTP callers that named no producer and repeated no call, while three servers were paused in turn. Other callers kept bringing new
producers to the inbox, which remembered 64. Of 16,412 confirmed calls, 3 were stored twice.

## How it showed

One call's events were in the partition twice. More rarely, a call was refused as forgotten though its events were stored.
Both need the inbox to forget a producer during one call, so they are likely only where it remembers few.

## Cause

A door lends such a call one of its idle producers. When the inbox had forgotten that one, the door assumed that nothing was stored, and
published under a new id. But a door sends its bundles again after a failover, and the refusal could be that of the second copy.

## Fix

The door looks its idle producer up before it sends anything, and never changes producers afterwards. If the inbox forgets it during
the call, the answer is `UNAVAILABLE`, which leaves the outcome open.

## Cost

One more look-up for each call that names no producer. The clients always name one. Looking up only the producers that have been idle
for long would save that, but would fail calls for no fault in an inbox that forgets quickly.

## Test

`TestOneCallWithNoProducerIsStoredOnce` in `internal/door/web`.
