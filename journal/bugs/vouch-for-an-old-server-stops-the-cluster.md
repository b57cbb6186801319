# A vouch for a server of 0.5.0 could stop a cluster that was being upgraded

## Found by

An independent test of the fix that has a recovery end the upgrade.

## How it showed

One server of three had been upgraded. A vouch for another was accepted, the upgraded one led the recovery and raised the version, and the other two exited.

## Cause

Only the server that is vouched for checked the releases, and one of 0.5.0 has no such check.

## Fix

`member vouch` reads the status first, and refuses for a server that is older than another.

That left vouches from the command of 0.5.0, from Go and over HTTP. But a server of 0.5.0 asks the others to judge the key of each vouch, and heeds the verdict with the highest index. So a newer server,
which knows the caller's release from the handshake, now answers with a refusal and the highest index that there is. With real servers and the command of 0.5.0, the vouch was refused, and the cluster came back at version 5.

A newer server that is down cannot object. If it returns and leads that recovery, the old nodes still exit until they are upgraded. It could keep the cluster at version 5 instead, but then
[readers would pass the recovery unaware](read-with-no-mark-skips-after-a-recovery-at-version-5.md).

## Cost

One more request for each vouch.

## Test

`TestAVouchForAServerIsRefusedOnlyBesideANewerServer` in `internal/cli`, and `TestNewerServersKeepAnEarlierOneFromTakingAVouch` in `internal/server`. Both fail without their checks.
