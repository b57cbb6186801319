# Readers of history starved a group that had kept up

## Found by

Runs of `harborline-archive` at full size.

## How it showed

The group fell 34 to 74 s behind in two minutes, while the lab read older events back from each server in five shares.

## Cause

A server shared its readers' cores evenly among flows. A whole group is one flow, and so is each other reader, so five of those left the group a sixth of the time.

## Fix

The cores are [shared among queries, live feeds and history](../live-readers-first.md) first, whatever the number of readers in each.

## Cost

Beside a class that could use all the slots, the readers of history together get a quarter of them.

## Test

`TestAnyNumberOfReadersOfHistoryGetAQuarterBesideALiveOne` and `TestManyQueriesLeaveALiveFeedHalfOfTheTime`.
