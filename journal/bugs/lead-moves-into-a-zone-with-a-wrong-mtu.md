# The lead moved into a zone with a wrong MTU

## Found by

An independent test of [the fixes for partial faults](../partial-faults.md), on real processes.

## How it showed

A zone's links lost full packets, so its gateway lost the leader. The leader handed over to that zone's server, which could commit
nothing, and all appends waited 3.2 s. No release had this bug.

## Cause

A follower's links carry only small messages, so they all looked sound, and it seemed to serve more doors.

## Fix

Before such a move, the leader has the follower send 10 KiB to each voter on its connection for entries. It qualifies only if a
majority answers. A trial between the leader and the follower alone would not do: when the leader's own link is at fault, no
follower could pass it.

## Cost

Four new kinds of message, from cluster version 6. They are sent only while a follower seems to serve more than the leader.

## Test

`TestTheLeadDoesNotFollowAGatewayIntoAZoneWithAWrongMTU` in `internal/testing/nodesim`.
