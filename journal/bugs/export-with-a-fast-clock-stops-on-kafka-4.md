# An export whose clock was ahead sent nothing to Kafka 4

## Found by

An independent test of the export's fixes.

## How it showed

The export's machine was two hours ahead. Kafka had none of 100 events after 40 s, while release 0.7.0 sent them at once.

## Cause

An earlier fix gave the present time to each event that looked over an hour old, lest Kafka's retention delete it. That rested on reading alone, and made every record depend on the export's clock.

## Fix

That part is undone, so a record has its event's time as in 0.7.0. The export's clock counts only after the topic has refused that.

## Cost

Before exporting an old backlog, the operator must see to the topic's retention, as the manual says.

## Test

`TestARecordHasItsEventsTimeUnlessTheTopicRefusesThat` in `cmd/driftproof-export`.
