# Without UDP, a full uplink ended nearly every Go worker's session

## Found by

An independent test of overload.

## How it showed

A firewall dropped UDP, and 80 Go workers filled a shared uplink of 100 Mbit/s. Within 40 s, 75 of their sessions ended, while their appends were being stored.

## Cause

Credit follows only the door's queue, and this backlog was in front of the door. So each client kept 3.5 MiB in flight, which was 24 s at its share of the link, and its renewals waited behind that.

## Fix

A client keeps in flight to each set only what was answered in about the last 1.5 s. The bound starts at 64 KiB, and doubles in each round trip while answers are quick. While they are slow, the client also takes no more than two such flights from its caller.

That alone still lost 5 and 9 sessions. TCP shared the lossy link very unevenly, and some connections fell from 3 Mbit/s to 60 kbit/s at once. So a renewal that has waited a fifth of the lease behind the client's own appends is also sent on another connection to the same door. That takes bytes which have not reached the door's machine, so a door or a cluster that is merely slow gets no extra handshakes. None of the 80 sessions now ends.

## Cost

A burst after an idle time takes a round trip for each doubling beyond 64 KiB. A client on a full link without UDP opens a second connection, which closes after 5 s without use. The test stored as much as its link carries.

## Test

`TestASlowLinkGetsOnlyWhatItCarriesInAFewSeconds`, `TestARenewalBehindOwnAppendsTakesADetour` and the others in `internal/client/holder/detour_test.go`. `TestCreditBoundsOnlyItsOwnSet` now lets its flight grow first.
