# Large appends kept a leader that gateways could not reach

## Found by

An independent test of [the fixes for partial faults](../partial-faults.md), on real processes.

## How it showed

With appends of 3 MB on links of 2 MB/s, a leader that two gateways lacked never handed over, and their worker lost its lease.

## Cause

A guard against handing over during a large entry made the 3 s of patience begin again at each one.

## Fix

The patience runs on, and only the handover itself waits until no entry is on its way.

## Cost

A leader whose doors were only crowded out by a large entry may hand over just after it.

## Test

`TestALeaderThatLacksADoorGivesWayBetweenTwoLargeEntries` in `internal/health`.
