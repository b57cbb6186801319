# Unread lists took a door's memory without bound

## Found by

An independent test of the limits, on real processes.

## How it showed

One HTTP/2 connection asked for lists of shards and did not read them. The server passed 2 GiB after 1,600 calls, and refused none.

## Cause

Only pages of events were counted. On the Go client's connections, other replies were bounded only for each connection.

## Fix

Every reply of over 2 KiB is counted until it is written, in both protocols. Past the bound it is answered "unavailable", first on the connections that hold the most.

A session's update is never refused, since it may confirm a renewal. It is cut to its first few changes instead. Clients already fetch the rest, because a leader may leave changes out too.

## Test

`TestAConnectionThatReadsNoRepliesHoldsLittleAndKeepsItsLeases` in `internal/door/web`, and `TestAConnectionThatIsBehindGetsItsRenewalConfirmedWithFewerChanges` in `internal/door`.
