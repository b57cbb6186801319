# A read key that asked who has not read stalled the cluster

## Found by

An independent test of what one tenant can do to the others.

## How it showed

With two million shards, 1,000 callers of `Describe` with `unread_before` made another tenant's append wait 25 s.

## Cause

Each call looked at every shard under the state's lock, outside any turn, and went on after its caller had left.

## Fix

Each inbox lists its streams of snapshots, as [the design](../what-readers-need.md) says. The question takes a reader's turn, and ends with its caller. In the same trial the longest append took 97 ms.

## Cost

None.

## Test

`TestNeedsCostWhatAnInboxHas` in `internal/authority/controller`.
