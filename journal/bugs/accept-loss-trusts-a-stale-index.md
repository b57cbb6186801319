# `set accept-loss` deleted sound events because one node had old indexes

## Found by

An independent check of what clients sent and got back, on real processes.

## How it showed

One node's disk was full while archived runs were merged, so it kept their old indexes. The command took their deleted objects for lost, and trimmed events that the merged object held. b4c77bc did the same.

## Cause

The survey compared the nodes' words for each exact extent. Only that node had the old extents, so no other contradicted it.

## Fix

A node says nothing of an index whose object is gone if the archive has the committed run in its place. The leader also ignores such an object once some node has read that run, which covers nodes of the earlier release. And if the committed object is lost, the events that earlier objects still hold are saved.

## Cost

None.

## Test

`TestAnIndexWhoseObjectHasBeenReplacedShowsNoLoss` in `internal/storage`, and `TestAMergedObjectsPartsAreNotLost` in `internal/authority/controller`.
