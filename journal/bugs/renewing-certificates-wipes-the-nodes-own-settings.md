# Renewing the certificates wiped each node's own settings

## Found by

An independent test of a cluster with TLS.

## How it showed

The manual and `cert renew` said to copy each node's folder. That replaced its config file, so it lost its `record_dir`, and old data folders then used a number again.

## Cause

The folder also has the config file that `init` wrote.

## Fix

Both now name the three TLS files. We found no way to make the old instruction safe. `enroll` reads those config files, and a node whose folder is replaced whole needs its own, so `cert renew` cannot take them out. The data folder could remember where the record is, but the other settings would still go. The advisory tells those who followed it.

## Cost

None.

## Test

`TestTheAdviceAfterARenewalLeavesOutTheConfigFile` in `internal/cli`.
