# The steps of an upgrade did not check a restarted gateway

## Found by

An independent test of the operator's tools.

## How it showed

`status --wait` succeeded while a gateway was down. So a rolling upgrade could go on until every gateway had failed to start.

## Cause

A gateway is not a member, and may be stopped for good at any time. The cluster sees the same whether one was retired or has failed to start. The steps asked the cluster.

## Fix

The steps now ask the gateway itself, with `status --wait --addr`. The program is unchanged: calling the cluster degraded for a while after a gateway has left would raise an alert at each scaling down, and pass all the same after that while.

## Cost

None.

## Test

With one of two gateways stopped, the old step exited with 0. The new one exited with 1 at that gateway and with 0 at the other. That was run once, on real processes, and has no test of its own.
