# A recall beside full disks cost a healthy worker its lease

## Found by

A long run on separate machines, whose disks filled.

## How it showed

While a set refused all appends, a pool recalled shards for a new worker or for load. Healthy workers lost 4,394 leases in one run, and 5 in `scenarios/recalls-beside-full-disks.toml`.

## Cause

A release waits for its appends. The clients ask for no more time while a set refuses everything, since only their door may be stuck, and the state did not know that the set was.

## Fix

From version 8, the leader's ticks name the sets that take no appends. A recall of a shard in such a set is enforced only one lease time after the last of those ticks. No client changes.
An independent test found that the time was cut short if the set was drained instead, so a set that takes over a slot now inherits it.

We could also have begun no recall meanwhile, but that leaves out those that are under way. A paused pool's recalls do not wait, so that an operator can still delete a pool to make room.

## Cost

A handler that hangs keeps a recalled shard for as long as its set is stopped. No other worker could append to it.

## Test

`TestARecallWaitsWhileItsSetTakesNoAppends` and `TestARecallKeepsItsTimeWhenItsStoppedSetIsDrained` in `internal/authority/state`, `TestFullDisksAreAnObstacle` in `internal/authority/replica`, and the scenario, which now passes.
