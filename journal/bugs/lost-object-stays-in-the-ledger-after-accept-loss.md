# A lost object stays in the ledger after its loss is accepted

## Found by

An independent test of the fixes to storage.

## How it showed

A set lost its disks and an object, and a former node gave a part of that object back. After `set accept-loss` the cluster stayed degraded, and no erasure ended.

## Cause

That part and the stand-in for the rest are at different levels, so they are never merged. `replaceLost` needs one run with the object's extent.

## Fix

Runs that share the stretch of a committed object are now merged if one of them is a stand-in. The merged run supersedes the object, and is uploaded like any other.

The first attempt passed the trial, but hid the stand-in: a settlement knows one by the levels of the cuts at both its ends, and would have said that a lost token stored
nothing. A merge now raises the cut before it.

Simply removing the object from the ledger was rejected. A node that only lags has several runs there too, and the others would be left with the index of an object that the ledger does not name.

## Cost

What was saved is written once more.

## Test

`TestALostObjectLeavesTheLedgerIfAFormerNodeGaveAPartOfItBack` in `internal/server`, and `TestAStandInIsFoundAfterAMergeWithTheWindowBeforeIt` in `internal/storage`.
