# A handover fails once the round trip has grown

## Found by

An independent test of the fixes to leadership.

## How it showed

After the round trip had grown from 2 to 260 ms, `member transfer` failed, and cost ten terms.

## Cause

It was not traced. `election.await` seems to allow only for the earlier round trip, so the others campaign before they hear of the successor.

## Fix

It is open, and nothing has been tried.

## Cost

None yet.

## Test

`TestKnownBugAHandoverFailsOnceTheRoundTripHasGrown` in `internal/testing/nodesim`.
