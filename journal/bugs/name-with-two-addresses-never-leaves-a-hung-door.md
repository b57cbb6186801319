# A client never left a hung door that shared its name with a sound one

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

One name had the addresses of two gateways, and the first was paused. The Go, Java and TypeScript clients lost their leases.

## Cause

Each dial began at the name's first address, and the kernel of a paused process still takes connections.

## Fix

Each begins at the next address. Java and TypeScript have several connections to one door, so they move on once for each visit,
and not for each connection. Only addresses of the preferred family take turns, so that `localhost` and hosts with broken IPv6
behave as before.

## Test

`TestDialsOfANameBeginAtEachOfItsAddresses` in internal/net/socket, `NamesTest` in clients/java and names.test.ts in
clients/typescript. The conformance suite has no name server.
