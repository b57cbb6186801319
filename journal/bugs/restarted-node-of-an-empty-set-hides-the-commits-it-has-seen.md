# A restarted node of an empty set hid the commits that it had seen

## Found by

An independent test of the suspicions that the journal had recorded.

## How it showed

The servers booted from old images, and confirmed a used number although storage nodes with a later mark had answered them.

## Cause

At its start, a node opened only the sets that had runs or bundles, so its first report had no mark.

## Fix

It also opens a set that has only a mark or an epoch. This costs nothing.

## Test

`TestAnIdleSetBootsLateAndTheRightDisksReturn` in `internal/testing/nodesim`.
