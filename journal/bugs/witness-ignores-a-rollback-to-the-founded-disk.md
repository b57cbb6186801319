# The witness did not reveal a disk that went back to just after its founding

## Found by

An independent test of the servers, on real processes.

## How it showed

Disks were copied after `found` and put back later. With every witness intact, the cluster started with no events and gave number 1 again.

## Cause

For a disk that had never run, any witness was taken to be from an earlier cluster of the same name, and was erased.

## Fix

`found` and `restore` put a random number in the log's state, in a field that was unused, and the witness repeats it. A witness is
set aside only if its number differs.

## Cost

A folder that an earlier release founded has no number. If that release founds a cluster again under the same name, and this one
is the first to start it, the old witness has to be deleted. [Restored clusters met old witnesses too](restored-cluster-takes-the-old-witness-for-lost-writes.md).

## Test

`TestWitnessRevealsADiskThatWasOnlyFounded` in `internal/authority/consensus`.
