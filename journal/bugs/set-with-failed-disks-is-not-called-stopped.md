# A set whose disks had failed was not called stopped

## Found by

An independent test of the storage sets.

## How it showed

Two of three disks of a set gave errors or hung. The status said "degraded", and `set_stopped` was 0.

## Cause

Every node that answered a poll counted toward the majority.

## Fix

The status and the metric leave out nodes whose disk hangs or that cannot store bundles.
Doors are not told, and keep such appends waiting, since a node may need a write to find that its disk works again.

## Cost

None.

## Test

`TestASetWithFailedDisksIsCalledStopped`.
