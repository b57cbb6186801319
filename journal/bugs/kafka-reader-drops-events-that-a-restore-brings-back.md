# A Kafka reader dropped the events that a second restore brought back

## Found by

An independent test of the export's fixes.

## How it showed

The cluster was recovered, and then restored from a backup that had more. The export sent 100 events for the first time, and the reader dropped them.

## Cause

The manual's rule dropped whatever was not above the last epoch, token and number. Histories form a tree, and a restore can return to a branch with a lower epoch.

## Fix

A record is a repeat only if the reader has taken one with the same stream, history and number. [The design](../export.md#the-history-of-a-record) has the options.

## Cost

The reader keeps a range of numbers for each stream and history, instead of one number for each stream.

## Test

`TestTheManualsReaderGetsEachEventOnceThoughTheClusterGoesBackAndForth` in `cmd/driftproof-export`.
