# An age limit went by a cursor that the block refused

## Found by

An independent test of inboxes, states and retention.

## How it showed

A pool moved to an inbox from a source whose cursors were numbers. A block refused its old cursor `50`, and the age limit deleted the first 50 events of its partition.

## Cause

Retention took a bare number for handled events, though only the worker can tell whether it belongs to this inbox.

## Fix

A block needs its whole partition until its cursor names the inbox, which a worker stores once it has accepted the number.

## Cost

After a seek, retention waits until a worker has had the block.

## Test

`TestACursorCountsOnlyOnceItsBlockHasAcceptedIt` in `internal/testing/nodesim`.
