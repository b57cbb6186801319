# Servers founded with different drift bounds lost confirmed appends

## Found by

An independent test of leases, on real processes.

## How it showed

The leader had a bound of 0.5, and the followers 0.1. After a worker was paused, the leader kept a session that they had ended, and confirmed two appends that they fenced. Both were gone once the leader was killed.

## Cause

The bound decides at which entry a session ends, and founders were never compared: see [founders-with-different-members-split-the-cluster](founders-with-different-members-split-the-cluster.md).

## Fix

Servers compare their drift bounds, and ignore one that differs.

## Cost

See there.

## Test

`TestFoundersThatDifferElectNoLeader` and `TestARunningClusterNamesAnOddFounderAndGoesOnWithoutIt` in `server`.
