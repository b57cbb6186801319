# The Kafka example skipped scans when a partition began again in the same epoch

## Found by

A review of [the earlier fix](kafka-worker-skips-scans-when-a-quiet-partition-begins-again.md).

## How it showed

A broker came back empty with the same topic id and leader epoch, and was filled past the cursor between two checks. The worker went on from its offset.

## Cause

The Kafka client reconnects by itself, so the worker did not follow the rule to resume its source after a broken connection.

## Fix

The worker notes each connection that ends, and checks its cursor again before it stores another record.

## Cost

A broken connection costs a new client, and one record that is read again.

## Test

`TestAPartitionThatBeginsAgainInTheSameEpochIsRefused` in examples/kafka, against kfake. No real broker was tried.
