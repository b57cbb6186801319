# A restart brought a revoked key back

## Found by

An independent test of the doors.

## How it showed

All servers were killed just after a revoke, and one came back alone. It gave the revoked key stale reads and profiles,
and accepted its vouch.

## Cause

A new commit index is saved only with the log's next write, and a server with no leader replays its log only up to the
saved one.

## Fix

A door confirms a revoke only once every server has said that its saved commit index covers it. [The entry on stale
reads](stale-read-serves-trimmed-events-and-revoked-keys.md) has the rest of that rule.

Two other ways were weighed and not built. Honouring the revokes in the log's uncommitted tail would let a key with no
rights lock out an admin, unless the tail were applied to a copy of the state. A file of revoked keys would be one more
format, and one more write that a hung disk can stop.

## Cost

A revoke waits for the log's next write, which on an idle cluster is the next tick, up to 180 ms later.

## Test

`TestARevokeOutlastsARestartAndNeedsNoLeader`.
