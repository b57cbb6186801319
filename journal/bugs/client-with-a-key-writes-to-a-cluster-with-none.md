# A client with a key wrote to a cluster that had none

## Found by

A review of the known issues, and then a trial on real processes.

## How it showed

A cluster with no keys answered at the address, and confirmed the appends of a client that had the key of another.

## Cause

Such a cluster took every secret for "anyone".

## Fix

Its doors refuse any secret, and [a new key names its cluster](../keys-in-an-outage.md#a-key-at-a-cluster-that-has-none).

## Cost

A shell that has a key set can no longer use `dev`. The clients of a key that a restore keeps must name the new id.

## Test

`TestAClusterWithNoKeysRefusesAnyKey` in `cmd/driftproof`, and `keysAreSentOverTLS` in `clients/conformance`.
