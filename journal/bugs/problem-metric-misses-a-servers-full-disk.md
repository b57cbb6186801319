# `driftproof_problem` missed a server's full disk

## Found by

An independent test of the operator's tools.

## How it showed

The status named a server that was down to its reserve, and its gauge stayed 0.

## Cause

The status and the metric each had a copy of the rule.

## Fix

Both use `ownProblem`. Problems that only a door or the leader can find are still not in the gauge.

## Cost

None.

## Test

`TestAFullDiskIsTheServersOwnProblem`.
