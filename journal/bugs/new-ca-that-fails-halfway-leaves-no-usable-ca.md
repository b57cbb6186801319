# A `cert new-ca` that failed halfway left no usable CA

## Found by

An independent test of suspected faults.

## How it showed

After a disk error between two writes, `cert renew`, `enroll` and `cert new-ca` all failed.

## Cause

The new certificate is put in front of `ca.pem` before the key is written, and only the first certificate was tried.

## Fix

A first certificate that does not match the key is passed over, and left out of what the nodes are given to trust.

## Test

`TestAReplacementThatFailsHalfwayLeavesTheOldCA` in `internal/net/security`, which failed before.
