# Reads kept going to a server that could not reach their set

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

A follower was cut off from a set. Each read through its zone's gateway took about 7 s, and the status was healthy.

## Cause

The server knew that all the set's nodes were silent, but did not tell the doors. It waited for each node again at every read.

## Fix

A server's topology names the sets of which no node answers its reads. Doors send it no query that another ready server could
take, and ask such a server what is waiting. The status names the server and the set.

Refusing at once was not built. Backups, `verify` and retention use the same path, and would have failed for a moment after each
repair.

## Cost

The first reads after a cut wait about 1.6 s. A new field in the topology, which earlier releases ignore.

## Test

`TestNeitherReadsNorTheLeadGoToAServerThatCannotReachASet` in `internal/testing/nodesim`.

A first version needed a server that could read every set, and so did nothing while another set was down. That case has
`TestQueriesAvoidAServerThatLacksASetEvenWhileAnotherSetIsDown` in `internal/door/upstream`.
