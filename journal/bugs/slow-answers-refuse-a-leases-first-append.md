# One slow answer made `TrySend` refuse the first appends of new leases

## Found by

`TestManySessionsRunOnHooksAlone`, on a busy machine.

## How it showed

Of 73,117 calls of `TrySend` from the hook of a grant, 2,976 got `ErrWindowFull`. No release had this bug.

## Cause

While answers are slow, the client [bounds its backlog by time](recall-runs-out-behind-a-busy-door.md). That can be as
little as 16 KiB for all leases together.

## Fix

That bound no longer applies to a lease with nothing pending. The bounds by credit and memory still do.

## Cost

A client with many leases can have a longer backlog, of one batch for each.

## Test

`TestALeaseWithNothingPendingMayAppendWhileAnswersAreSlow`, which has no race.
