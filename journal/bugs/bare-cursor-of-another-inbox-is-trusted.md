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

A key that does not reach the earlier inbox cannot see it, and that case stays a known issue. Refusing every bare number would close it, but would stop every block of every pool at the upgrade.

## Cost

In a cluster with two inboxes of as many partitions, a block can stop at the upgrade, or after a seek to a number, until that seek is run. A grant with a bare cursor lists the pools once.

## Test

`ABareCursorThatFitsTwoInboxesIsRefused` in clients/conformance, for all four clients.
