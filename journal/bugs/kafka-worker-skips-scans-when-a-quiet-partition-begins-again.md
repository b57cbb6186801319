# The Kafka worker skipped records when a quiet partition began again

## Found by

An independent test of the connectors.

## How it showed

A broker returned with an empty disk, the same topic id and a new leader epoch. A worker whose three records had aged out stored
only the last two of five new ones.

## Cause

The worker relied on franz-go to check the leader epoch, which it does only once it has consumed a record.

## Fix

The worker notes the epoch in which it checked the cursor. At a record of a later epoch it resumes the source again, which checks
the range and the last item. That also covers a broker that does not know the epoch which franz-go asks about. Each election costs
one new connection. This has run only against `kfake`.

## Test

`TestAQuietPartitionThatBeginsAgainIsRefused` and `TestANewLeaderStopsNothing` in `examples/kafka`.
