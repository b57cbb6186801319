# One aborted transaction slowed the Kafka worker to a few records a second

## Found by

An independent test of the connectors.

## How it showed

Two producers wrote in turn, and one aborted. In 30 s the worker stored under 1,000 of the other's 20,000 records.

## Cause

The transaction left a gap for each of its batches. For each gap the worker opened a client, and used one record of its fetch.

## Fix

The records of that fetch serve all the gaps of the same committed fetch. They are not kept for longer, since they must be no
older than the records around them.

## Test

`TestTheGapsOfOneTransactionAreReadTogether` in `examples/kafka`.
