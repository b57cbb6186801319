# Refused acquires made a server run out of memory

## Found by

An independent test of the doors.

## How it showed

A write key acquired 4,096 invalid names again and again, and never said that it had seen the refusals. A server with
1.5 GiB died after about 115 calls.

## Cause

Each refusal stays in the replicated state, with its name and message, until its worker has applied it. Only their
number in one session was bounded.

## Fix

From cluster version 4 on, their bytes are bounded for each session and for each key. Past a bound, only a request
that would add a refusal is turned away, and its counter is not used up. Turning away every acquire would have let one
tenant stop all others. A page of changes also ends after 1 MiB of refusals, since one had passed gRPC's usual limit.

A write key can still use memory in the ways that the limits allow, such as by creating shards.

## Cost

It changes what a log entry does, so it waits for `upgrade finish`.

## Test

`TestUnappliedRefusalsAreBoundedAndHoldUpNobodyElse`.
