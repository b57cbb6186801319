# Appends waited at a failed gateway that no probe reached

## Found by

An independent test of the clients behind a load balancer.

## How it showed

The balancer gave a client's renewals and appends to different gateways, and the second was paused. An append waited 60 s in
Python, and 10 to 15 s in Java and TypeScript.

## Cause

These clients probe only on the connection for renewals, so only its own keepalive ends the other. In Python that took gRPC's
default of a minute.

## Fix

This is not fixed. With `grpc.http2.ping_timeout_ms`, Python waited 5.5 s in one run, but that option
[cut slow links](python-read-never-ends-on-a-slow-link.md). All three clients need a probe on the late call's own connection.

## Test

None yet.
