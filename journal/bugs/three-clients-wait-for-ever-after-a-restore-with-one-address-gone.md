# Three clients never learned of a restore if one old address was gone

## Found by

An independent test of the clients.

## How it showed

A cluster was restored at its servers' addresses, without its gateway. Appends in Java, Python and TypeScript waited for good.

## Cause

They wanted a stranger's answer from every address that they knew.

## Fix

[The same rule](one-answer-of-another-cluster-ends-all-leases.md) needs only most of the servers.

## Test

`AReplacedClusterIsNoticedWithOneAddressGone` in clients/conformance, for all four clients.
