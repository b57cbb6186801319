# A revoked node could forge renewals for two minutes

## Found by

It was the cost of [an earlier fix](bar-and-restart-end-a-lease-kept-by-datagrams.md).

## How it showed

A door took a renewal under a revoked node's secret two minutes after the revocation, and a client took a confirmation under it.

## Cause

A worker with no connection had nothing to show that the revoked node did not have too.

## Fix

Doors forget the old secrets at once, and clients exchange [a spare pass](../spare-passes.md), which also has the costs.

## Test

`TestThePassesOfARevokedNodeEndAtOnce` in `datagram`.
