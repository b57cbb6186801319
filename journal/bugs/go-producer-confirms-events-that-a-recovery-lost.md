# A Go producer confirmed events that a recovery had lost

## Found by

An independent test of outcomes after faults.

## How it showed

A producer was opened to publish 100 lines again, and a recovery then lost the last 50. Every publish succeeded, and the inbox
kept 50.

## Cause

It confirmed repeats from what the inbox had said when it was opened.

## Fix

A repeat is confirmed only by a look-up that was sent after the event was taken. One look-up covers a whole window, so repeats now
cost a round trip for each 4 MiB, or for each `Publish` that is made alone. This needs no new cluster version.

## Test

`TestARepeatIsConfirmedOnlyByALookUpThatFollowsIt` in internal/client/producer, and `ARecoveryStopsNamedProducers` in
clients/conformance, for all four clients.
