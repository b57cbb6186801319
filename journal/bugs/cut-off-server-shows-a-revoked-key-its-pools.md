# A server with no majority showed a revoked key its pools and groups

## Found by

An independent test of the guards and keys.

## How it showed

A key was revoked while one server was cut off. That server refused its `Status`, but answered `Activity` with every pool and group that the key had reached.

## Cause

`Activity` is answered before the read barrier, so that the status page works in an outage. The check for an outage key had been added to the status and the metrics, and not there.

## Fix

`Activity` takes the same check, `confirmKey`. The finder sent every kind of request to such a server, and no other showed a name.

## Cost

With an ordinary key, `Activity` waits for one round trip to the leader, and the status page's pools and `hot` are refused in an outage.

## Test

`TestServerThatLosesItsMajorityShowsItsHealthOnlyToOutageKeys` in `cmd/driftproof`.
