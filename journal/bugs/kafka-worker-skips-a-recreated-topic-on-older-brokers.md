# The Kafka example skipped the first records of a recreated topic

## Found by

An independent test of the clients and connectors.

## How it showed

Against a mock of Kafka 2.7, a worker stored `abc` and was frozen. The topic was created again with `vwxyz`, and the
shard ended as `abcyz`.

## Cause

Before Kafka 3.1 a fetch names its topic and not the topic's id, so the client went on from the same offset.

## Fix

The example refuses a broker whose fetches have no id, with a message that names the version. Reading the last record
again after each fetch was the other way, and would have doubled the fetches of every user to suit old brokers.

## Cost

The example needs Kafka 3.1 or later.

## Test

`TestABrokerThatCannotTellOfARecreatedTopicIsRefused`.
