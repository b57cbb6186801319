# The manual's rebuild after a restore destroyed the rows that retention had trimmed

## Found by

An independent trial as a new customer.

## How it showed

After a restore that lost no event, the manual said to clear the consumer's tables. They had the only copy of the trimmed scans, so 150 became 50.

## Cause

The consumer's position was refused, and the advice had no condition. A reader of one stream had the same trouble, since its mark named an epoch that the restored cluster did not accept.

## Fix

A restore now [counts as a recovery](../positions-through-a-restore.md) for positions and marks. So the tables stay. Where a rebuild is still needed, the manual says first that it gets only the kept events, and to keep the old tables.

The new steps for a rebuild at first left a retention rule waiting for the old group, and cleared the tables though that group's deletion was refused. They now move the rule, and stop at that refusal.

## Cost

None.

## Test

`TestAWorkerGoesOnThroughARestore` in `examples/postgres`, for a group and for one stream, and `TestAReadGoesOnFromItsMarkAfterTwoRestores` in `internal/testing/operations`.
