# A recovery waited for an hour that `reopen` had ended

## Found by

An independent test of the fixes to recoveries. It was never released.

## How it showed

A restore waited for an hour, and `reopen` ended that. A later vouch, with every witness left, waited for an hour again.

## Cause

So that a recovery does not cut that wait short, the hour counts as the longest lease. The record and the witness copied it, and lowered nothing within one epoch.

## Fix

Letting any `reopen` lower them is unsafe, since a server on an old disk would replay it, and forget a long lease from afterward. So both now note the log index
of what they know, and only a state that has reached it may take the hour back. Once sessions can be opened under the hour, it may be a real lease, and stays.

The first attempt still failed the test. A restart replayed the hour, which raised the record again, and the old disk never reached the index that would have lowered it.
A replayed wait now raises nothing that a later state has written.

## Cost

One more field in the file, which 0.5.0 ignores. A server that missed the `reopen` still brings the hour to a recovery.

## Test

`TestARecoveryDoesNotWaitForAnHourThatReopenHasEnded` in `internal/testing/nodesim`, which failed before. `TestAReplayedReopenEndsNoWaitForALaterLeaseOfAnHour` guards the other side.
