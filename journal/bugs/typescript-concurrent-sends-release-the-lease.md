# In TypeScript, concurrent sends that were each awaited released a healthy lease

## Found by

An independent test of the clients.

## How it showed

100 tasks each awaited a `send` of 1 MiB on one lease. 36 failed, the lease was gone, and `flush` succeeded.

## Cause

[The first fix](typescript-concurrent-appends-release-the-lease.md) kept the bound of 64 MiB for sends, though a client cannot see whether
they are awaited either.

## Fix

Sends and appends have the same bound, of 1 GiB for a lease. If it is reached, `flush` fails too.

## Cost

A program that never awaits `send` can use 1 GiB for a lease before it is stopped.

## Test

"many callers that each await a send are all served" in `clients/typescript/test/live.ts`. The test of the bound is now in `grant.test.ts`.
