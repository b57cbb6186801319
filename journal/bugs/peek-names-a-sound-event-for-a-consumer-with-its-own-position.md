# `group peek` named a sound event for a consumer with its own position

## Found by

An independent test of the latest fixes.

## How it showed

A consumer died between its own commit and the group's save, and then kept failing on the next event. Peek showed the event that it had already handled.

## Cause

Since [an earlier fix](sick-exactly-once-consumer-keeps-its-shares.md), such a consumer saved nothing until it had handled a page. The group's position, at which peek begins, thus stayed behind for good.

## Fix

In all four clients, a consumer whose own position is not the group's saves empty pages again, but under one grant only. For each share, it remembers the position from which it last saved.
Later grants that begin there save nothing, so they still count as failures without progress.

To save the consumer's own position instead would need no memory. But after a recovery the service trusts a saved position more than one that a client brings.

## Cost

A consumer keeps one position for each share that it has read. One failing grant for each consumer, share and position counts as progress.
Two cases were left, and [were fixed later](peek-names-a-sound-event-after-a-seek.md).

## Test

`AFailingConsumerBringsTheGroupToItsOwnPositionOnce` in clients/conformance, for all four clients.
