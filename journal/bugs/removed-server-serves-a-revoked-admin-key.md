# A removed server served a revoked admin key, by default

## Found by

An independent test of the manual's assumptions.

## How it showed

A server was removed while it was down, and the oldest admin key was revoked. The server started again where it reached no other, and gave that key stale reads.

## Cause

The oldest admin key was an outage key by default.

## Fix

By default that key may only vouch, since no recovery is possible otherwise. Stale reads with no majority need a key that the operator has named in
`outage_keys`. [Keys in an outage](../keys-in-an-outage.md) has the options.

An operator who wants to read in an outage must now name a key, which takes a restart of one server.

## Test

`TestServerWithNoMajorityTrustsOnlyItsOutageKeys` in `cmd/driftproof`.
