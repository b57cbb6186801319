# The status stayed healthy beside a slow door or link

## Found by

A comparison of the manual with what "degraded" had promised.

## How it showed

A gateway's network became 100 ms slower. The status listed it as slow, and said "healthy".

## Cause

A slow node was left out of the health because a far one also counted as slow. That has not been so since the measure began to allow for distance.

## Fix

Any node that has been slow for 20 s makes the cluster degraded. The delay keeps a burst of load from failing a check of the health.

## Cost

`status --wait` waits for such a node. If a route has become longer for good, that lasts until the delay is taken for distance, which is up to an hour. A new leader begins the 20 s again.

## Test

`TestADoorThatStaysSlowMakesTheClusterDegraded` in `internal/authority/replica`.
