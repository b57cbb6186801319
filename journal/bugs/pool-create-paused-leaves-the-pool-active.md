# `pool create --paused` succeeded and left a pool active

## Found by

An independent test of the operator's tools.

## How it showed

An operator who had forgotten the flag ran the command again with it. It exited 0, and workers were dealt the shards
before their history was imported.

## Cause

The flag counts only at a pool's creation, and nothing compared it with an existing pool.

## Fix

The command is refused unless the existing pool is paused, and points to `pool pause`. Pausing the pool would have let a
set-up script that is run again stop a live one.

## Cost

Such a script fails at that line once the pool has been resumed.

## Test

`TestCreatingAPoolAgainDoesNotClaimToPauseIt`.
