# A bare cursor of another inbox was trusted

## Found by

A review of the inbox readers' new cursors.

## How it showed

A pool with the cursor `3` from a worker of 0.5.0 was deployed to read another inbox, and skipped its first three events.

## Cause

A number alone names no inbox.

## Fix

An inbox that has stored an event is never deleted. So the inbox that such a cursor came from still exists, has as many partitions, and has reached that number. All four readers
look for another inbox like that, and stop if there is one. The error gives the seek that names the inbox.

That first fix left out keys with a prefix, which cannot see the earlier inbox. Their readers now refuse every bare number above 0. A reader finds out by describing
two names that no prefix covers together, which works with servers of 0.5.0 too.

Refusing every bare number under any key would be simpler, but would stop every pool at the upgrade. Having the server search for the reader would tell a key about inboxes that it may not see.

## Cost

In a cluster with two inboxes of as many partitions, a block can stop at the upgrade, or after a seek to a number, until that seek is run. Under a key with a prefix it always does. A grant with a bare cursor makes three more calls.

## Test

`ABareCursorThatFitsTwoInboxesIsRefused` and `ABareCursorIsRefusedUnderAKeyWithAPrefix` in clients/conformance, for all four clients.
