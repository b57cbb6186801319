# `retention set` timed out beside many inboxes

## Found by

An independent test of what one tenant can do to the others.

## How it showed

In an idle cluster with 128 empty inboxes and two million shards, the command failed after 10 s.

## Cause

Its guard looked at every shard once for each inbox.

## Fix

Each inbox lists its streams of snapshots, as [the design](../what-readers-need.md) says. The guard looks at the shards once for each kind of limit.

## Cost

None.

## Test

`TestNeedsCostWhatAnInboxHas` in `internal/authority/controller`.
