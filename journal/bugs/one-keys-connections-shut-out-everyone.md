# One key's connections shut out everyone

## Found by

An independent test of the limits.

## How it showed

A reader that never closed its clients took every place at every door. No worker got in, nor did the admin who would have revoked its key.

## Cause

Nothing counted connections by key, and a revoked key kept its connections.

## Fix

A key may have 15 connections for each place that it leaves free, over any protocol. A standby counts once it is used. A door that is three quarters full closes the connections of revoked keys.

We weighed giving a newcomer a place of the key that has the most. A faulty reader could then push out half of a fleet, and cost it leases.

## Cost

A fleet with one key can fill only 15/16 of a door. Until the faulty key is revoked, the others may have only the rest.

## Test

`TestOneKeyLeavesPlacesForOthersAndLosesItsOwnWhenItIsRevoked` in `internal/door`.
