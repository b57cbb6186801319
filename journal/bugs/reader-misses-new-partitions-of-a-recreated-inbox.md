# Readers left the new partitions of a recreated inbox unread

## Found by

A review of the deletion of pools. It was a known issue of 0.5.0.

## How it showed

An empty inbox was deleted and created again with more partitions. Running readers reported nothing until a block changed hands.
Shrinking the pool had the same effect.

## Cause

A reader compared the numbers of partitions only as it started.

## Fix

The reader of block 0 compares them again every 5 to 10 s, and fails if they differ. Every pool has that block, so the cost is two
calls for each pool, however large. The other readers still store their own partitions rightly. Refusing to create the inbox again
would have taken away the way to correct a wrong number.

## Test

The conformance rule `AnInboxReaderNoticesAPartitionThatHasNoReader`, for all four clients.
