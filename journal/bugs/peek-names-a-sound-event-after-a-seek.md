# `group peek` named a sound event after a seek, or inside a batch

## Found by

A reading of [the last fix of `peek`](peek-names-a-sound-event-for-a-consumer-with-its-own-position.md). Both cases were then shown on a real cluster.

## How it showed

A consumer with its own position kept failing on one event, and peek showed another. That happened after `group seek`, and also if the consumer's position lay inside a batch or a run.

## Cause

Peek begins at the group's position, which such a consumer brings up to its own by saving an empty page. It did that only once for each position of its own, so a seek undid it for good.
And a position that already fixed the next event got no empty page, so there was nothing to save.

## Fix

All four clients also remember which position they saved, and save again if the group has another. The service gives a holder that follows a failure an empty page first whenever its position is not the group's.

## Cost

Each move of a failing share to another such consumer made one grant count as progress, which [hid slow failures](slowly-failing-share-is-never-reported.md). A client of 0.5.0 saves every empty page, so it now hides its failures
[from the pool](sick-exactly-once-consumer-keeps-its-shares.md) at these positions too.

## Test

`AFailingConsumerBringsTheGroupToItsOwnPositionOnce` and `AFailingConsumerBringsTheGroupIntoABatch` in clients/conformance, for all four clients.
