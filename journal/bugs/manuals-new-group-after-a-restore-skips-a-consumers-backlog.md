# The manual's new group after a restore skipped a consumer's backlog

## Found by

An independent trial as a new customer.

## How it showed

A consumer that kept its position in PostgreSQL was behind when the backup was taken. It was refused after the restore, and with the new group that the manual advised it counted 110 of 160 scans.

## Cause

Every position of the earlier cluster was refused, even one before the fork. The advice was right only for a consumer that had had every event of the backup.

## Fix

A restore now [counts as a recovery](../positions-through-a-restore.md) for positions and marks. One at or before the fork goes on. The refusal of a later one gives the position that has had the same kept events.

## Cost

None that can be measured: a page compares one more number.

## Test

`TestAFeedGetsEachEventOnceThroughARestoreWhereverItWas` in `internal/testing/operations`, and `TestAWorkerGoesOnThroughARestore` and `TestTheManualsWayBackToAFork` in `examples/postgres`.
