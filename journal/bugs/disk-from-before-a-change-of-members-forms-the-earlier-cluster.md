# One disk from before a change of members formed the earlier cluster

## Found by

A trial of a case that [an earlier fix](two-old-disks-of-five-bring-back-the-old-members.md) had left to the operator.

## How it showed

One server had grown to three. After a power cut it booted first, on its disk of that time, and confirmed a number again.

## Cause

Only its config could have named the newer servers, and nobody had updated that.

## Fix

Each server [records the members](../founding-once.md) itself, on another disk.

## Cost

One small synced file at each start and each change of members, and a second volume under Docker and Kubernetes.

## Test

`TestOldDiskWaitsForTheMembersInItsRecord` and `TestOldDiskKnowsThatItLacksTheChangeInItsRecord` in `internal/authority/consensus`.
