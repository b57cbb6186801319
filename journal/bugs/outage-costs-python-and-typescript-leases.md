# After an outage, Python and TypeScript clients lost their leases while they dialled doors that were still off

## Found by

An independent test of the clients.

## How it showed

Three servers and four gateways were off for 38 s, and two servers came back. Of 40 leases each, Python lost 32 and TypeScript 16 to 20.

## Cause

The search dialled one address in each half lease, and a round has up to seven. So 25 s could pass with no dial to a live server, while the session had 8 to 11 s left.

## Fix

Both clients now keep [a vigil](long-outage-loses-default-leases.md) while their door renews nothing, and the gate's cap of half a lease is gone. These clients cannot see whether a connection has been made, so an attempt lasts 10 s, within which TCP repeats its first packet at least every 4 s. With a lease under 8 s it lasts half a lease. A door that has no leader is asked again on the same connection, at least once in half a lease.

At first the vigil began with the search, and `ReconnectingIsPaced` counted too many dials for a lease of a minute. It now waits a sixth of the lease.

## Cost

By calculation, a client with a lease of 10 s whose doors all hang makes 0.44 dials a second, where it made 0.23. It keeps a connection to each of them while they have no leader, as before.

## Test

The conformance rule `AnOutageCostsNoLease`.
