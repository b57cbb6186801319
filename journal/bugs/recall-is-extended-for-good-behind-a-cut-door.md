# A recall was extended for good while the worker's door was cut from a set

## Found by

An independent test of the fixes of overload and of giving way.

## How it showed

A worker whose only door could not reach a set kept its recalled shards, and `pool pause` never ended. No release had
this bug.

## Cause

[The worker said that it was flushing](recall-runs-out-behind-a-busy-door.md) for as long as its appends had no answer.

## Fix

It says so for five lease times at most.

## Cost

Such a shard moves after six lease times, where the release took one. The service now has
[the same bound](worker-that-always-says-flushing-keeps-its-shards.md).

## Test

`TestARecallIsNotExtendedForEver`.
