# A shard whose handler kept failing never left its worker

## Found by

It was a known issue.

## How it showed

A worker that could not serve one of its fifty shards kept it for good, beside workers that could. The status said nothing.

## Cause

A shard that comes back unasked goes to the least loaded member, which is the one that gave it back. Probation needs most of a
worker's shards to fail.

## Fix

The pool tries the shard at other workers, and reports one that fails at each. [Failing handlers](../failing-handlers.md) has
the options, and what is left. This is a rule of apply, so it begins at version 5.

## Test

`TestAShardLeavesTheOneWorkerAtWhichItFails`, `TestAShardThatFailsEverywhereIsReportedAndStays` and
`TestAShardLeavesAWorkerThatFailsOnlyOnIt`.
