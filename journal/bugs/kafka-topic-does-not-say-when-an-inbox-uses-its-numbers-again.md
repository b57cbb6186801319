# The Kafka topic did not say when an inbox used its numbers again

## Found by

An independent trial of a suspicion that the journal had recorded.

## How it showed

A recovery used an inbox's numbers 101 to 200 again. A reader that forgot its last numbers one record early lost 100 events, and one that did so on time got 20 twice.

## Cause

An inbox's events all have the token 1, and no page of a feed named an epoch.

## Fix

From cluster version 8, a page says in which epoch each event was stored, and each record has that in `driftproof-epoch`. The number is the epoch's token floor, which only grows. An export from an earlier version sends 1, or stops if the cluster has been recovered or restored. [The design](../export.md#the-epoch-of-a-record) has the other options.

## Cost

A packed page has 4 bytes more. The server compares each event's index with the fork of each epoch, of which most clusters have one. [The figures](../export.md#speed) include it.

## Test

`TestAFeedSaysWhichEventsCameAfterARecovery` in `internal/server`, `TestEachRestoreRaisesTheEpochOfLaterEventsAlone` in `internal/testing/operations`, and `TestARestoredClusterThatNamesNoEpochIsNotExported` in `cmd/driftproof-export`. In the trial, the new rule kept exactly the 350 events of 370 records.
