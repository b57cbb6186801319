# A mistyped seek let an age limit delete unhandled events

## Found by

An independent audit of the unreleased feature.

## How it showed

Retention waited for a block. `pool seek` gave it the cursor 1000, where its partition had 30 events. Within a second the overdue events were deleted, although the next worker refused that cursor.

## Cause

The leader took a block for stopped only once a worker had marked its cursor as past the end. Until then the number counted as handled.

## Fix

The one function that reads a block's cursor, for retention, `trim` and the backlog, also compares it with the partition's end. We did not have apply refuse such a seek, since a pool that has handled nothing
is not known to read any inbox. If the partition grows past the number while no worker runs, the cursor is valid, and both the worker and retention skip to it.

## Test

`TestACursorPastTheEndLetsNoAgeLimitDelete` in `internal/testing/nodesim`, which failed before.
