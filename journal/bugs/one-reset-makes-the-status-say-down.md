# One reset of new connections made the status say "down"

## Found by

`TestASetDoesNotCountAsStoppedOnceItsRoundTripGrows`, which failed once and then passed some hundreds of times.

## How it showed

The test resets the connections to a distant set. Within 300 ms the status said that none of the set's nodes answered, and that it had stopped.

## Cause

A call is tried again if an idle connection turns out to be broken, but not if a new one breaks. The status needs a new one whenever the leader's own poll has the idle one.
So a reset during that handshake counted as the node's silence. The time of the failure pointed to this, and a second reset at such a moment then gave the same status every time.

## Fix

The poll behind a status tries a node once more if the call has failed before its time was up. A second try within the first one's time would not have done, since a distant handshake takes most of that.

## Cost

A node that refuses connections is dialled twice for each status. One that resets a connection and then falls silent delays that status by another report timeout.

## Test

`TestASetDoesNotCountAsStoppedWhenNewConnectionsAreReset` in `internal/testing/nodesim`, which failed in 12 of 12 runs before the fix.
