# Storage nodes that booted late let a number be used again

## Found by

A review of the open losses of 0.6.0.

## How it showed

The servers booted from images that included their records. A set that knew better booted 75 s later, and a number was used again after 60 s.

## Cause

The leader's inquiry ended after a minute whoever had answered, since draining a set that is gone takes an entry.

## Fix

No time ends the wait for most nodes of one set. A vouch does, through a halt and a new epoch. See [the decision](../a-record-that-cannot-speak.md#the-inquiry).

## Cost

If all servers reboot while every set is gone, the cluster waits for an operator.

## Test

`TestASetThatBootsMinutesLateIsStillHeard` and `TestAVouchEndsTheWaitForSetsThatAreGone` in `internal/testing/nodesim`.
