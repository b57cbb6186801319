# A zone that lost only its link to the leader's zone lost leases

## Found by

A record of real clients in three zones, checked against promise 8.

## How it showed

A worker lost a lease of 3 s, and appends waited for the whole cut, though the doors of the third zone worked.

## Cause

Datagrams tried the doors in the order of their rank. Those of the client's own zone come first, and all were cut off from the leader. Those of the leader's zone did not answer. With five servers and three gateways,
five tries could be in vain, and the tries come ever further apart.

## Fix

The zones take turns, for appends and for renewals.

| Nine cuts of 10 s, each with 40 workers | Leases lost, of 1, 2, 3 and 10 s | The longest wait in a cut |
| --- | --- | --- |
| Before | 17, 7, 2 and 0 | 1.7 to 9.5 s |
| After | None | 0.7 to 1.6 s |

The machine was overloaded, and more so in the runs before the fix: a timer was up to 0.4 s late there, and 0.2 s after it. A calmer run before the fix lost 8 leases in three cuts.
On a false clock, with four gateways in each zone, an append of a crowd's client took up to 25 s, and now takes up to 2.9 s.

## Cost

If only one door has failed, the second try goes to another zone. Zones with no names gain nothing, and nor do clients without UDP.

## Test

`TestDatagramsTryEachZoneBeforeASecondDoorOfAny` in `internal/client/driver`.
