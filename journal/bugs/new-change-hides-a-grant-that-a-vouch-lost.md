# A new change hid a grant that a vouch had lost, and two workers held a shard for good

## Found by

An independent test of [the fix for sessions after a vouch](sessions-outlive-a-vouch-that-lost-their-history.md).

## How it showed

A vouch lost a worker's grant of one shard. Before that worker's next renewal, it was granted another shard for which it
had waited. It then held the first beside its new holder for as long as the test ran, and never heard of the second.

## Cause

The new change got the version of the lost one, so the worker did not seem to be ahead.

## Fix

The state counts the changes that a session gets between a vouch and its next renewal or other command, and refuses to
give them out until then. A worker whose version reaches into those must have it from the lost part of the log, and is
barred.

## Cost

A snapshot of version 4 has two more numbers for each session. After a vouch, `Changes` can answer `UNAVAILABLE` until
the session's next renewal.

## Test

`TestANewChangeDoesNotPassForOneThatAVouchHasLost` in `internal/authority/state`.
