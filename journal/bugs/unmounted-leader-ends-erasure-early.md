# A leader with no share mounted ended an erasure early

## Found by

An independent test of upkeep.

## How it showed

The erasure said that the events were gone from the archive, and the share still had the old object.

## Cause

The leader put a committed run back under its own mount point, and its peers found the real object in the share. From then on the mount point passed for the archive, and the erasure found it clean.

## Fix

Nothing is put back into a folder that lacks the cluster's own, and an erasure trusts a listing only after a majority has found a probe there. See [the share that is not mounted](unmounted-share-passes-after-leader-change.md). That holds even if the set has committed no run, since the share may hold an upload whose commit never came.

## Cost

An erasure waits while the node that leads a set does not share its archive with a majority.

## Test

`TestALeaderWithNoShareDoesNotEndAnErasure` in `internal/storage`.
