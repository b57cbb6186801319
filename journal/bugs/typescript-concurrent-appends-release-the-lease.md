# In TypeScript, concurrent appends that were each awaited released a healthy lease

## Found by

An independent test of the clients.

## How it showed

100 tasks each awaited an `append` of 1 MiB on one lease. 36 failed, and the lease was gone.

## Cause

The bound of 64 MiB on sends that nobody awaits counted every unanswered append.

## Fix

It no longer counts calls of `append`, whose promise is the outcome. A client cannot see whether a promise is awaited, so a lease's unanswered appends still have a bound in all, of 1 GiB.

## Cost

A program that calls `append` and never awaits it can use 1 GiB for a lease before it is stopped.

## Test

"many callers that each await an append are all served" in `clients/typescript/test/live.ts`.
