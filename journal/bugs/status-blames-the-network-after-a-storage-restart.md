# The status blamed the network after a storage node's restart

## Found by

An independent test of [the fixes for partial faults](../partial-faults.md), on real processes.

## How it showed

For a second after a node's start, the status said that it did not hear from the leader, and advised checking the network. No
release had this bug.

## Cause

The time for which the ledger had not reached the node included the time for which the node was down.

## Fix

The status counts only the time in which the node answered its polls, and waits for 3.5 s of that.

## Cost

A real fault is named a second later.

## Test

`TestRestartsNeitherMoveTheLeadNorHaveTheNetworkBlamed` in `internal/testing/nodesim`.
