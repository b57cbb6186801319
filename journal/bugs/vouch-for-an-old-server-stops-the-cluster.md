# A vouch for a server of 0.5.0 could stop a cluster that was being upgraded

## Found by

An independent test of the fix that has a recovery end the upgrade.

## How it showed

One server of three had been upgraded. A vouch for another was accepted, the upgraded one led the recovery and raised the version, and the other two exited.

## Cause

Only the server that is vouched for checked the releases, and one of 0.5.0 has no such check.

## Fix

`member vouch` reads the status first, and refuses for a server that is older than another. A vouch from the command of 0.5.0, from Go or over HTTP is not stopped, and the cluster is then down until its servers are upgraded.

## Cost

One more request for each vouch.

## Test

`TestAVouchForAServerIsRefusedOnlyBesideANewerServer` in `internal/cli`.
