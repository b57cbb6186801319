# A Kafka reader dropped the events that had used numbers again before a halt

## Found by

An independent test of the export's fixes.

## How it showed

All disks and witnesses went back unnoticed, and an inbox used 100 numbers again before a gateway halted the cluster. Those events had the old epoch, so the reader dropped them.

## Cause

An event's epoch came from the fork, which a halt only guesses. Before the halt the cluster does not even know that there is one.

## Fix

A record names the sum of the log's lineage at its event, which differs as soon as another leader has begun. [The design](../export.md#the-history-of-a-record) has the options.

## Cost

The server searches its leaders' marks for each event of a feed, and no longer its epochs.

## Test

`TestTheManualsReaderGetsEachEventOnceThoughTheClusterGoesBackAndForth` in `cmd/driftproof-export`.
