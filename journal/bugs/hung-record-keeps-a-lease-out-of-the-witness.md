# A hung record kept a longer lease out of the witness

## Found by

A reading of the code, by an independent test of the core. It was never released.

## How it showed

In the simulation, the records hung, and a worker then took a longer lease. A recovery from earlier disks trusted the witnesses, and waited too briefly.

## Cause

One goroutine wrote both copies of the longest lease.

## Fix

Each copy has a goroutine of its own.

## Cost

None.

## Test

`TestAHungRecordKeepsNoLeaseOutOfTheWitness` in `internal/testing/nodesim`, which failed before.
