# Events passed a refused batch once Kafka had forgotten the producer

## Found by

An independent test of the export.

## How it showed

The broker refused one request, and accepted the next, which was already on its way. A reader that dropped repeats as the manual says lost 138 events.

## Cause

The library's idempotent producer has several batches of a partition in flight, and relies on the broker to check their order. A broker forgets a producer whose last record there is a day old, and then takes any batch.

## Fix

The producer is not idempotent, and has one request in flight to each broker. The order then rests on nothing that a broker remembers.

## Cost

A retry can repeat events, as a kill could before. A share sends each partition at most one batch in a round trip. [The figures](../export.md#speed) are for loopback.

## Test

`TestNoBatchPassesARefusedOneThoughKafkaHasForgottenTheProducer` in `cmd/driftproof-export`.
