# In an outage, the wrong key was trusted once a revoked key had been forgotten

## Found by

Two independent tests, one of the limits and one of upgrades.

## How it showed

A cluster had replaced its first admin key, and had created 131,073 keys in all. With no majority, its admin key was refused a vouch, and a read key got stale reads.

## Cause

`OldestAdmin` took a key's place in the list for its id. The two part once an old revoked key is forgotten.

## Fix

It uses `RootKey`, which already found the same key by its id. The one other use of a place, `placeOf`, checks the id. It costs nothing.

## Test

`TestTheOldestAdminKeyStaysThatWhenEarlierKeysAreForgotten` in `internal/authority/state`.
