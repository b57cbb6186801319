# One gateway's past fault kept a leader that no gateway reached

## Found by

An independent test of [the fixes for partial faults](../partial-faults.md), on real processes.

## How it showed

One gateway lost full packets for 45 s. When the leader was cut off from all gateways 15 s after the repair, it led on for 45 s,
and their workers lost their leases.

## Cause

The moves that had been in vain left a long rest, which held up a move for another fault too.

## Fix

That rest ends once no follower has served more for 6 s. It also ends when a leader has lacked, for 3 s, a door that it had
served.

## Cost

A link that fails and recovers again and again can cause a handover about every 10 s.

## Test

`TestMovesThatWereInVainDoNotHoldUpOneForANewFault` in `internal/health`.
