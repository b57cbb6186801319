# A damaged entry was not repaired if the other servers had begun from a snapshot

## Found by

An independent test of the core, on real processes.

## How it showed

Two servers were refilled one after the other. An entry that was behind the third's snapshot, and whose events were not yet sealed, was then damaged.
The cluster stayed degraded until the window was sealed, which takes ten minutes on a quiet cluster. Nothing was lost.

## Cause

The log keeps such an entry until it is sealed, and repairs it only from other logs. The refilled servers had its events, but not the entry.

## Fix

A server that is told that a peer's log begins after the damaged entry says so in its replies to heartbeats. The leader then cuts the windows
twice, as `set accept-loss` does. Once they are sealed, the server drops the entry.

Ignoring the damage once the storage node has fetched the bundle was the other idea. The server could then lead with an entry that it cannot send.

## Cost

Two small runs in each set for each such repair. It uses a field that earlier releases ignore, so it needs a leader of this release, but no new cluster version.

## Test

`TestADamagedEntryThatNoOtherLogHasIsSealedAway` in `internal/server`.
