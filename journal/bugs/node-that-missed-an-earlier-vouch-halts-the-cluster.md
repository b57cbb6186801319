# A node that had missed a vouch of 0.4.0 halted the cluster

## Found by

An earlier test of upgrades. It was a known issue of 0.5.0.

## How it showed

A storage node was away during a vouch under 0.4.0, and returned after the upgrade. The cluster halted, and needed a recovery.

## Cause

Such a vouch began no epoch, so the commits that it had given up looked like a new loss.

## Fix

If the node's log parts from the cluster's just at that vouch, the leader sets the node aside, and the status says to empty it. Any other
parting still halts the cluster. We first asked for the vouch's very index, which failed on real processes: the sums of both logs agree
until the new leader's first entry with a time label.

## Test

`TestOnlyALogThatPartsAtAnOldVouchIsNoNewsOfALoss` in `internal/authority/controller`.
