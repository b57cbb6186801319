# A failing handler's shard waited up to 55 s, and not 30 s

## Found by

An independent test of leases.

## How it showed

After nine failures, 46 to 51 s passed between two calls of a handler.

## Cause

The pool rests such a shard, and the client began its own delay only at the next grant. All three clients did so.

## Fix

The client counts its delay from when the last handler returned.

## Cost

A handler that keeps failing is called about twice as often, which is what the manual says.

## Test

`TestThePoolsDelayIsAPartOfTheClients` in the root package.
