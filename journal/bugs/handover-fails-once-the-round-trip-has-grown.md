# A handover failed once the round trip had grown

## Found by

An independent test of the fixes to leadership.

## How it showed

After the round trip had grown from 2 to 260 ms, `member transfer` failed, and cost ten terms.

## Cause

`election.await` allowed for the distance, which is the best round trip of up to an hour. So the voters campaigned before they could hear that the successor had won.

## Fix

An election gets the same round trip as a handover already did: the distance, and the delay of the latest probe up to 0.6 s. Which server counts as far still goes by the distance alone.

## Cost

While probes are slow, as under overload, the next try follows a failed election up to 1.2 s later. The first campaign after a leader is lost begins no later than before.

## Test

`TestAHandoverTakesOneElectionOnceTheRoundTripHasGrown` in `internal/testing/nodesim`.
