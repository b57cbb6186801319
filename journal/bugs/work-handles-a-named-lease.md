# Work called its handler for a lease that was acquired by name

## Found by

Building a parcel-tracking system as a new user would.

## How it showed

A handler took a second shard for its checkpoints, with `l.Session().Acquire`. `Work` then called the handler for that shard too, so scans went into the checkpoints' stream. It also released the lease when that call returned. A handler that joined another pool in the same session got that pool's shards in the same way.

## Cause

`Work` started its handlers from `Hooks.Granted`, which hears of every lease of a session.

## Fix

`Work` now hears only of grants that no acquire asked for. The lease's index cannot tell them apart, since a block that is acquired by name has one too. `Join` and `Queue` are refused in its session, because their leases arrive only through a hook, and nobody could take them.

`WorkBlocks` and `Consume` share this code, but a block or a share does not give its session away. Nor does a lease in Python or TypeScript, where `acquire` has sessions of its own.

## Cost

A program that used `Join` to feed two pools to one handler must call `Work` twice.

## Test

`TestWorkHandlesOnlyWhatItsPoolDeals` in `internal/testing/client`.
