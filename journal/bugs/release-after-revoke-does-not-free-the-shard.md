# After a revoke, a release told the service nothing

## Found by

An independent test of leases.

## How it showed

A holder released a lease of 30 s that had been revoked, and the next grant came 33 s later.

## Cause

All three clients forgot a lease when they heard of its revoke, and sent a release only for a lease that they still had.

## Fix

The first release of a revoked lease now gives its token back, as does a revoke that overtakes a release. A worker does that when the handler returns.

## Cost

One release for each revoked lease.

## Test

The conformance rule `AReleaseAfterARevokeFreesTheShard`.
