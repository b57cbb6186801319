# A lagging server drops the last copy of events with its Raft log

This bug is open.

## Found by

An independent test of local work beside the archive, as a lead. A trial on real processes confirmed it.

## How it showed

A server had 30 events in its Raft log, and was down while its peers sealed and archived them. The archive lost the object, and the server
returned. `set accept-loss` gave up all 30.

## Cause

After an erasure the peers have dropped their logs, so the server fetches a snapshot. `resetLog` in `internal/authority/consensus` then drops
its log without asking whether the node has runs for it. A storage node spares such bundles, but `keepLastCopies` leaves out set 0.

The snapshot is not the whole cause. In one run with no erasure the server needed none, and the bytes stayed on a server's disk, but the command
still gave the events up. Why it did not use them was not traced.

## Fix

None has been tried. A server would have to keep those entries with their verdicts until it has read the object, and the command would have to use them.

## Cost

None so far.

## Test

The trial `lagging-server-drops-the-last-copy-with-its-log` in `knownbugs` is expected to fail.
