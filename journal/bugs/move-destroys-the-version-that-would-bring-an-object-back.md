# A move destroyed the version that would have brought an object back

## Found by

An independent test of the operator's tools.

## How it showed

An object had been deleted by mistake in a versioned bucket. `archive move` deleted its old version for good, and succeeded.

## Cause

The move deleted the old versions of every run, and never compared what had arrived with the ledger.

## Fix

While a committed object is missing, an old version that overlaps it stays, and the move waits and names it. An erasure had the same fault, and `set accept-loss` did not look at versions. Both now follow the same rule.

## Cost

The operator must restore or delete that version.

## Test

`TestAMoveKeepsTheOldVersionOfAMissingObject` and `TestALossIsRefusedWhileTheBucketKeepsAnOldVersion` in `internal/storage`.
