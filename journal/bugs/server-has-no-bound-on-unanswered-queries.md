# A server had no bound of its own on unanswered queries

## Found by

An independent test of keys and limits.

## How it showed

One session with 4,096 grants that it had not acknowledged asked for its changes 10,000 times a second. One server reached 2.8 GiB through one door, and each further door that chose it could add as much.

## Cause

Each query has a goroutine at its server. Only the doors bounded their number, and a cluster can have any number of doors.

## Fix

A server applies the doors' rule to the queries of all its doors together, and `wire.HasPlace` has that rule once. Past it the server answers "unavailable", and the door asks another.

A smaller bound for each connection was set aside. One Go client may rightly have 114,688 calls in flight, and a flood of reads that wait would pass any rule that was meant only for changes.

## Cost

A query takes one more lock when it begins and ends. A server no longer holds over 196,608 waiting reads, which several gateways could give it before.

## Test

`TestAServerBoundsTheQueriesOfAllItsDoorsTogether`. With 6,000 calls a second at each of six doors, the largest server had 2.8 GiB before and 2.7 GiB after, since the doors happened to spread the flood.

## What was left

A server that was full of queries still needed up to 3 GiB for them, and another key's append waited for 25 and 12 s in those two runs. [A second fix](flood-of-queries-kills-a-small-server.md) ended both.
