# A vouch for a server of 0.4.0 ignored its options

## Found by

An independent test of upgrades.

## How it showed

A gateway of 0.5.0 passed a vouch to a server of 0.4.0. The command succeeded, but no epoch began, and a revoked key worked again.

## Cause

Only the vouched server checked the releases, and an old one has no such check.

## Fix

With cluster version 6, a node of 0.4.0 can no longer be a peer of this program, so no door can reach one. Servers of 0.5.0 honour the
options. The check of releases in the vouch was therefore deleted, and none was added to the door.

## Cost

None.

## Test

Two cases of `TestHandshakesPassOnTheVersionAndStopAnOutdatedNode` in `internal/net/transport` show that neither a gateway nor a server of this program reaches a server of 0.4.0.
