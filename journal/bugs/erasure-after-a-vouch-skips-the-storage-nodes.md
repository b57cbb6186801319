# After a vouch, an erasure skipped the storage nodes

## Found by

An independent test that followed up suspicions from reading the code.

## How it showed

The servers went back to disks from before an erasure, while the storage nodes kept running. A new erasure ended, and every node still had the events.

## Cause

A node took what it had found clean for one erasure to be clean for any with a lower or the same index. A vouch gives those indexes out again.

## Fix

This fix has since given way to [the cut at the fork](../epochs-in-storage.md), and its tests to those of that.

A node forgets its marks whenever its ledger goes back, or names an erasure that is not later than the last. An erasure that has ended on its disk counts only if the log has come that far. The file `erased-began` has its service time, which tells it from another with the same index.

## Cost

One small file in each set's folder, which earlier releases ignore.

## Test

`TestALostErasureDoesNotStandInForANewOne` in `internal/storage`.
