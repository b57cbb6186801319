# The NATS worker skipped messages when a quiet stream began again

## Found by

An independent test of the connectors.

## How it showed

A stream in memory kept its time of creation when its server restarted, but numbered from 1 again. A worker whose three scans had
aged out stored only the last two of five new ones.

## Cause

The worker noticed a new consumer only by its count of deliveries, which was 0 before and after. `Check` also accepted a stream
that again had items which it had dropped.

## Fix

`Check` refuses that, and the worker calls it when a grant's first message has come, and no longer before it asks for one.

## Test

`TestAQuietStreamThatBeginsAgainIsRefused` in `examples/nats`, and a story in `clients/conformance/testdata/sources.json`, which
all four clients follow.
