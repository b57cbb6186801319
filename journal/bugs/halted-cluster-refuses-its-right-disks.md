# A halted cluster refused its right disks

## Found by

An independent test of the fixes for old and damaged disks.

## How it showed

A cluster halted, and the operator put the right data folders back, as the status advises. Each server said that its record was damaged, and the cluster stayed down. No release has this fault.

## Cause

A halt writes a short copy into the record and cuts off the slots. That copy ends just before the byte which says that slots follow, so the byte stayed set, and the slots seemed lost.

## Fix

The byte counts for nothing beside the copy of a halt, which no slot ever follows. Padding the copy would not have covered a halt under release 0.7, after a step back.

## Cost

None.

## Test

`TestAHaltLeavesNoDamagedRecord` in `internal/authority/consensus`.
