# Later erasures starved an earlier one

## Found by

An independent test of upkeep.

## How it showed

While erasures were asked for every 2 s, and each took 4 s, none ended.

## Cause

Each request took the place of the erasure under way, and began its steps again.

## Fix

A request that comes during an erasure is noted in the state. When that erasure ends, one more begins for all such requests.

## Cost

A request may wait for two erasures. The rule and its field are new in version 4, so a cluster of version 3 behaves as before.

## Test

`TestLaterErasuresWaitForTheOneUnderWay` in `internal/authority/state`.
