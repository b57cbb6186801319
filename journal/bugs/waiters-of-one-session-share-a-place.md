# Two waiters for one shard in the same Go `Session` shared a place

## Found by

It was left by [the fix for waiters of one client](later-waiter-overtakes-one-in-a-shared-session.md).

## How it showed

A session's second call for a shard joined the queue only once the first one's lease had ended, so later waiters overtook it.

## Cause

The service gave a session one place in each queue. A spare session does not help, since the lease must belong to the session whose
hooks and `Remaining` the program relies on.

## Fix

From version 4, an acquire can ask for a further place, and the reply to any acquire says whether it may. Places need no names. They
are granted in their order, and a withdrawal counts from the back, which no grant can change while it is on its way.

A door that has yet to hear of version 4 answers "unavailable", since a refusal would end the session.

## Cost

Two new fields in requests, and one in replies. A Go session takes at most 64 places in one queue, and one until the upgrade is finished.

## Test

`TestWaitersOfOneSessionKeepTheirPlaces` and `TestPlacesThatAreGivenUpLeaveNothingBehind` in `internal/testing/client`, `TestASessionCanHaveSeveralPlacesInAQueue`
in `internal/authority/state`, and `internal/client/holder/want_test.go`.
