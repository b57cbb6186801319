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

## What is left

A server that is removed while it runs, but is paused or cut off, still shows them. Take two histories in which server 3 hears nothing after noon. In one, servers 1 and 2 have crashed. In the other they have removed it and
revoked the key. Its disk, its memory and its messages are the same in both, so it shows the status in both or in neither. With neither, every outage takes the metrics away from Prometheus, just when the alerts need them.
The oldest admin key is the same case even after a restart, since an operator needs some key to see why the cluster is down. So are two removed servers that hear each other.

## Cost

A member that restarts while all others are down shows its status and metrics only to those keys. The refusal says so.

## Test

`TestServerWithNoMajorityTrustsOnlyItsOutageKeys` in `cmd/driftproof`. The trial of this name passed with the fix, and now pauses the server where it had stopped it.
