# The Kafka topic did not say when an inbox used its numbers again

## Found by

An independent trial of a suspicion that the journal had recorded.

## How it showed

A recovery used an inbox's numbers 101 to 200 again. A reader that forgot its last numbers one record early lost 100 events, and one that did so on time got 20 twice.

## Cause

An inbox's events all have the token 1, and no page of a feed named an epoch.

## Fix

From cluster version 8, a page says in which history each event was stored, and each record has that in `driftproof-history`. [The design](../export.md#the-history-of-a-record) has the other options, and the first fix, which lost events in three ways.

## Cost

A packed page has about 7 bytes more. The server looks each event's index up among its leaders' marks.

## Test

`TestAFeedSaysWhichEventsCameAfterARecovery` in `internal/server`, `TestEachRestoreGivesLaterEventsAloneAnotherHistory` in `internal/testing/operations`, and `TestTheManualsReaderGetsEachEventOnceThoughTheClusterGoesBackAndForth` in `cmd/driftproof-export`. In the trial, the new rule kept exactly the 350 events of 370 records.
