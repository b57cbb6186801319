# A Python read never ended on a slow link

## Found by

An independent test of the clients' fixes. It was never released.

## How it showed

At 200 kbit/s, an event of 1 MB had not come after 140 s. Release 0.5.0 gets it in 45 s.

## Cause

A [partial fix](appends-wait-at-a-failed-gateway-that-no-probe-reaches.md) gave gRPC's pings 5 s, and a ping waits behind the data. [An earlier entry](worker-behind-a-small-mtu-keeps-its-shards.md) had rejected that option for this very reason.

## Fix

That fix is undone, so an append can again wait a minute at a paused gateway behind a balancer.

## Test

`test_slow_link.py` in clients/python/tests.
