# The zone check counted a server that did not vote

## Found by

An independent test of upgrades and changes of members.

## How it showed

After `member add` of a server that never started, one of three voters in three zones could be removed. The loss of either other zone then stopped the cluster.

## Cause

The check counted learners as members.

## Fix

A removal counts only the voters.

## Test

`TestALearnerDoesNotStandForAZone` in `cmd/driftproof`.
