# A grant was not noticed after a change of door

## Found by

An independent test of lease holders.

## How it showed

After a clean restart of a gateway, a Go waiter heard of its grant only at its next renewal.

## Cause

A door bound a session to its connection when the first renewal was answered. A notice comes on another link, so it could arrive
before that and be dropped.

## Fix

The door also passes notices to a connection whose first renewal is still unanswered. We first had it send a notice with each new
binding, but that cost every session of a moving fleet one more request.

## Test

`TestANoticeMayOvertakeASessionsFirstRenewal` in internal/door.
