# A Kafka partition with no block was never read, and nothing said so

## Found by

An independent reading of the connectors.

## How it showed

A record in a partition past the pool's last block stayed unread.

## Cause

The example never compared the topic with the pool.

## Fix

The handler of block 0 does so every 5 s, and fails if such a partition has records.

## Cost

Block 0 fails again and again until the pool is grown.

## Test

`TestAPartitionWithNoBlockIsReported` in examples/kafka.
