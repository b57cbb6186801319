# A clock step stopped the export to Kafka 4

## Found by

An independent test of the export.

## How it showed

The leader's clock was a day ahead for a moment. Kafka 4 refuses a timestamp that is over an hour ahead, so the share would have failed for 23 hours.

## Cause

An event's time became the record's timestamp, though it is only a label. By Kafka's documents, its retention could also delete an old backlog as soon as that was exported. No broker was at hand to try that.

## Fix

The header `driftproof-time` has the label. A page that is refused for a timestamp is sent again with the present time. At first any event that was over an hour old got that too, which [was undone](export-with-a-fast-clock-stops-on-kafka-4.md).

## Cost

A reader that wants the time of such a page's events must take it from the header.

## Test

`TestARecordHasItsEventsTimeUnlessTheTopicRefusesThat` in `cmd/driftproof-export`.
