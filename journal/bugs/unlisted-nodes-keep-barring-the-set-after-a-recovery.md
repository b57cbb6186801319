# Unlisted nodes kept barring a set after a recovery

## Found by

Independent tests of the core and of operations.

## How it showed

A recovery lost the replacement of a set's nodes. The newer nodes had the events, but refused the older ones, so `set accept-loss` was refused each time.

## Cause

The leader told the bars only to listed nodes. The others kept the list of the lost history.

## Fix

It also tells each unlisted node that it visits.

## Cost

One more connection for each such visit.

## Test

`TestASetGetsItsEventsBackAfterARecoveryHasLostItsRemoval` in `internal/testing/nodesim`.

An independent test of the operator's tools found it too, as `old-bars-keep-a-set-from-its-events-after-a-recovery`.
