# A rolling restart of far gateways moved the lead

## Found by

An independent test of [the fixes for partial faults](../partial-faults.md), on real processes.

## How it showed

Five gateways beside a follower 150 ms away were restarted, one each second. The leader handed over, and the status blamed the
network. No release had this bug.

## Cause

Each new gateway counted at the near server before it had dialled the leader, and those gaps added up to 3 s.

## Fix

Only links that are 3 s old can make a follower better than the leader, or have the status name a gateway.

## Cost

A gateway that starts without a way to the leader waits 3 s longer for the move.

## Test

`TestTheLeadGoesOnlyToABetterServer` in `internal/health`, and `TestRestartsNeitherMoveTheLeadNorHaveTheNetworkBlamed` in
`internal/testing/nodesim`.
