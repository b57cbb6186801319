# A gateway followed a log that had gone back

## Found by

A review of the known issues.

## How it showed

The servers went back with their witnesses, while a gateway ran on. It logged a warning and served the old log, so numbers were used again.

## Cause

The gateway took an earlier term for a sign of a vouch, and knew nothing of commits.

## Fix

The leader tells each gateway how far the log has come, and [the gateway shows that to each server that it dials](../epochs-for-doors.md#a-gateway-as-a-witness). A leader that lacks it halts the cluster.

## Cost

One small frame with each batch of results to a gateway.

## Test

`TestAGatewayThatHasSeenMoreHaltsTheCluster` in `internal/testing/operations`.
