# A restored cluster could overlap the old one

## Found by

A review of the manual's caveats and assumptions.

## How it showed

A restored cluster waited only for the longest lease that its backup knew of, and nothing noticed that the old cluster still ran. Either way, two workers could hold one shard.

## Cause

Both were left to the operator, and the defaults were the unsafe ones.

## Fix

A restore with `--server` or `--member` now waits for the limit of 1 hour unless `--longest-lease` is given. It also asks each old server's address for its certificate, and is refused if that is of the old cluster. It needs no key for that, and sends nothing. The first attempt took the addresses from the backup's state, which turned out to have none. So from version 6 the manifest names them.

This cannot see a cluster that is out of reach, has moved since the backup, or has no TLS. A restore for `dev` is as before.

## Cost

An hour with no session, if the operator neither gives the flag nor runs `reopen`. A rehearsal with `--server` beside the live cluster needs `--beside-old`.

## Test

`TestBackupAndRestoreOfASecuredCluster` in `internal/testing/operations`.
