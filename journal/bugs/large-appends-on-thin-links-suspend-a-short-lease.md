# Large appends on thin links suspended a short lease

## Found by

An independent test under load, and seeds 4300072, 4300083, 5300187 and 5300245 of the simulation with 80 ms between zones.

## How it showed

While another client appended 4 MB at a time over links of 2 MB/s, a running worker's lease of 1 s was not held for half of the time.

## Cause

A renewal was confirmed only by its commit, and so waited for every entry ahead of it in the log. The seeds had
[four more causes](../renewals-behind-large-appends.md), which took effect only at a distance.

## Fix

The leader answers a renewal that is held up with the time that its session has left in any case. Our first form gave too
little time, and caused more suspensions than it prevented. We had also blamed the simulation's thin sockets, though
the striped connection was using only one of its eight.

## Cost

No format or message changes. An early answer costs the leader a read barrier, and may give a shorter hold than the commit would have.
A door sends a slow or far leader up to 50 entries of renewals a second, as it already did a near one. A far Go client renews
up to 200 ms sooner, which doubles the renewals of a lease of 1 s, and adds 6% for one of 10 s.

## Test

`TestALargeAppendOnThinLinksSuspendsNoLease`, `TestAHandoverBetweenFarZonesSuspendsNoLease` and
`TestALeaderThatIsCutOffBehindALargeAppendKeepsNoLease` in the simulation, and `TestSmallSocketsAreFilledSideBySide`,
`TestALoneRenewalDoesNotWaitForAnEarlierOnesAnswer` and `TestAFarClientRenewsSooner`.
