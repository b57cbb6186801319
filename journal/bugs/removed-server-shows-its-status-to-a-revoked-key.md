# A removed server showed its status to a revoked key

## Found by

A review of [the keys in an outage](../keys-in-an-outage.md). It was a known issue.

## How it showed

A server was removed while it was down, and a key was then revoked. The server started again where it reached no other, and showed that key its status and metrics for as long as it ran.

## Cause

With no leader, a server admitted every key that it knew, so that alerts work in an outage.

## Fix

A server that has heard no other member since its start now admits only the outage keys and the oldest admin key. One that was removed while it was down either hears nobody, or hears a member and so learns of its removal.

The known issue also said that such a server takes a vouch from the oldest admin key. It no longer does, since a vouch needs a majority of the voters to answer, and goes by the freshest verdict.
On real processes that key was revoked, and its vouch was refused both alone and beside one member. A later test found that a lone server which
still has its witness answers that key with success. It trusted its disk already, and no effect was seen.

## The second fix

That left a server that is removed while it runs, but is paused or cut off. Its disk, memory and messages are the same as if its peers had crashed, so it shows the status in both cases or in neither. We had chosen both, for the alerts' sake.
Since 0.7.0 it is neither: with no majority, only the outage keys and the oldest admin key see the status and the metrics, and Prometheus's key should be an outage key.

The first patch refused other keys when they connected. But a door remembers keys and keeps connections, so those still saw the status. And every worker would have dialled again and again for the whole of an outage, or of an election.
So any known key may connect and learn the doors' addresses, and the door asks for the key to be confirmed before it shows more. The rule about having heard another member is gone.

## Cost

In an outage, `driftproof status` needs one of those keys, and a scrape with another key gets only `door_in_touch`. The alert that there is no leader still fires.

## Test

`TestServerWithNoMajorityTrustsOnlyItsOutageKeys` and `TestServerThatLosesItsMajorityShowsItsHealthOnlyToOutageKeys` in `cmd/driftproof`.
