# The status said "down" once the leader's link to a set slowed

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

The round trip from the leader to a set grew to 300 ms. In 10 of 36 calls the status said that the set had stopped, while appends
went on.

## Cause

A poll on a new connection takes four round trips. It got more than 1 s only by the node's distance, which is the least trip of
the last half hour or more.

## Fix

The allowance also goes by the latest round trip, which the poll's own handshake may have measured.

## Cost

A node that fails just after a slow answer is given up after up to 2 s instead of 1 s.

## Test

`TestASetDoesNotCountAsStoppedOnceItsRoundTripGrows` in `internal/testing/nodesim`.
