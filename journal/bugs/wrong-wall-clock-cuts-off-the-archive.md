# A wall clock that was 15 minutes off cut the nodes off from their bucket

## Found by

An independent test of what lies outside the cluster.

## How it showed

No archived event could be read while the clocks were 20 minutes off.

## Cause

S3 refuses a signature whose time is far from its own. The client library signs with the machine's clock, and cannot be
given another.

## Fix

A refusal's `Date` header gives the store's time. If that is over 5 minutes off, each request is signed again with it,
by Amazon's signer. The refused request is repeated as any other is.

The bucket's TLS certificate is still checked by the wall clock. That matters only if the clock is off by days.

## Cost

One more library. Without TLS, an upload that is signed again is covered only by its MD5.

## Test

`TestRequestsAreSignedWithTheStoresTime`, and against a real store `TestS3TakesRequestsThatAreSignedAgain`.
