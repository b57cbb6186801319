# A restore did not notice an old cluster that has no TLS

## Found by

A review of the open losses of 0.6.0.

## How it showed

`restore --member` succeeded beside the running cluster of its backup, so both could grant a shard.

## Cause

It looked for the old cluster's certificate, which a server without TLS lacks and a paused one does not send.

## Fix

Any connection that an old peer address accepts refuses the restore.

## Cost

Another program at that address, or a proxy that accepts every connection, needs `--beside-old`.

## Test

`TestARestoreForProductionNeedsATokenAndAnOldClusterThatIsSilent` in `internal/testing/operations`.
