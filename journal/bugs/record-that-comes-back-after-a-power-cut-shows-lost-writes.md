# A record that came back after a power cut showed lost writes

## Found by

An independent test of the core's durability.

## How it showed

The power failed in a write that only the records had. The servers started once without their records. With the records back, they said for good that they had lost writes.

## Cause

The start without a record wrote the log under a new run, and a slot was added only to a log of its own run.

## Fix

A slot is added to any log of its epoch that ends just before it. A run that had trusted that log with this record would have ended the slot.

## Cost

None.

## Test

`TestAStartWithoutTheRecordsLeavesTheirLastWriteToTheNext` in `internal/authority/consensus`.
