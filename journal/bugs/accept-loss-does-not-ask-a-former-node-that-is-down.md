# `set accept-loss` did not ask a former node that was down

## Found by

The author of [the search before a loss](../searching-before-a-loss.md).

## How it showed

A dead node was replaced, and then the set lost its disks. The command gave up events that the dead node had, and never named it. The same could follow if a dead node was replaced while the archive was down, and the archive came back without an object.

## Cause

The cluster knew of a former node only while that called in.

## Fix

From version 6, each set remembers the last 64 nodes that it has dropped. The leader asks each at its last address. While one is silent, the dry run names it, and the loss is refused unless the operator says with `--gone` that its files are gone for good. No cluster can tell that from a machine that is only off.

Keeping a dead node in its set until the archive is back was rejected. Both lists of members would stay in force, so the next failure would stop appends. Dropping it destroys nothing, now that no loss is accepted without it.

## Cost

A set's record in a snapshot gains a field at version 6, and the request and its answer gain one each. Nodes that left before version 6 are not remembered. After any replacement or removal, accepting a loss of events needs `--gone`.

## Test

`TestALossIsRefusedWhileAFormerNodeIsDown` and `TestALossIsRefusedWithoutTheNodeThatWasReplacedWhileTheArchiveWasDown` in `internal/server`.
