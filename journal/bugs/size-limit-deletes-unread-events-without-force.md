# A size limit deleted unread events with no `--force`

## Found by

An independent test of inboxes, states and retention.

## How it showed

`retention set --max-bytes` deleted 904 events that a pool had not handled, and `retention remove` 898 of a group's. To shorten a strict rule deleted a worker's latest snapshot.

## Cause

The guard predicted only age limits, by rules of its own. The API had no guard at all, and a command of 0.6.0 dropped a rule's wait for a group unasked.

## Fix

The guard runs the sweep with the new rules and commits nothing, as [the design](../what-readers-need.md) says. From version 8 every door applies it to a trim or a rule that is not forced, and only a forced rule ends a wait.

## Cost

A change of a rule costs one sweep of the streams that have unread events. A program that means to pass a reader must set `force`, and each other trim costs a query.

## Test

`TestTheServiceRefusesWhatWouldPassAReader` and `TestNoReaderIsPassedUnlessACommandIsForced` in `internal/testing/nodesim`.
