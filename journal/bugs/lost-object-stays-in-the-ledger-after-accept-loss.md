# A lost object stays in the ledger after its loss is accepted

## Found by

An independent test of the fixes to storage.

## How it showed

A set lost its disks and an object, and a former node gave a part of that object back. After `set accept-loss` the cluster stayed degraded, and no erasure ended.

## Cause

By the code, that part and the stand-in for the rest are at different levels, so they are never merged. `replaceLost` needs one run with the object's extent.

## Fix

It is open, and nothing has been tried. Such pieces could be merged into one run.

## Cost

None yet.

## Test

The trial of this name in `knownbugs`.
