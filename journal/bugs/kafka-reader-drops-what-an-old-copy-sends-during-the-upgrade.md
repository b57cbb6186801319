# A Kafka reader dropped what a copy of 0.7.0 sent during the upgrade

## Found by

An independent test of the export's fixes.

## How it showed

On a cluster that had once been recovered, a share went from a new copy back to an old one. The reader dropped 40 of 400 events.

## Cause

The changelog had the reader take a record with no epoch for one of the first. Its epoch was unknown.

## Fix

A record that names no history is never a repeat. The export leaves the header out where the cluster does not say, and no longer infers a value from the token.

## Cost

An event comes twice if an old copy has sent it and it is sent again, as after a kill or a seek. Its token cannot settle that, since tokens too may be used twice before a halt.

## Test

`TestTheManualsReaderKeepsEveryRecordOfAnUnknownHistory` in `cmd/driftproof-export`.
