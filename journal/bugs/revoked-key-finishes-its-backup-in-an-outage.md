# A revoked key's backup went on while the cluster had no leader

## Found by

An independent test of the doors.

## How it showed

A key paused the reading of its backup, and was revoked. Two servers then went down, and the key read the remaining 56
MB from a server that had applied the revoke.

## Cause

With no leader a server refused no key, since it might only be behind. It answered that it was unavailable, and a backup
goes on through that.

## Fix

A revoke is final, so a server that knows a secret as revoked now refuses it with no leader too. The same holds for
every query.

## Cost

None.

## Test

`TestARevokeOutlastsARestartAndNeedsNoLeader` requires that refusal for a backup, a profile and a read.
