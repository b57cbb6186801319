# After a vouch, an append that was never confirmed cost its stream all its confirmed events

## Found by

The simulation, which was then made to avoid the case. An independent test showed it on real processes.

## How it showed

The servers' disks were copied while the leader had an entry that no other server got. When they all went back to those copies, the entry committed, and its bundle was on no disk. `set accept-loss --accept-risk` trimmed the 100 confirmed events before it.

## Cause

A loss could only be accepted as a trim, which deletes from a stream's start.

## Fix

The stand-in for a lost bundle now has a mark under each lost number, and the stream is not trimmed. No reader gets a mark. A read gives the events before the gap, and then `TRIMMED` with the number after it. A feed reports the gap as missed. A search by time stops at a gap whose events may have been late enough. Marks are sorted, backed up and expired like events, so no state or format is new.

We did not take the numbers back. A node cannot tell this entry from a confirmed one whose disks are lost, and the holder may have appended since.

The first version put the marks in any lost bundle that kept the stream in order. The simulation (seed 183) then found a backup that held one number twice: it had the lost run with the real events, and got the marks with a later window. So a gap is left only if all the pieces that may have held its events are bundles of one window. Otherwise the stream is trimmed as before.

## Cost

A reader that starts at the beginning of such a stream ends at the gap with an error, until someone trims the stream through it. A node of the earlier release would store a mark as an empty event, so gaps need version 4 of the cluster.

## Test

`TestALostBundleCostsItsStreamsNoEarlierEvent` in `internal/server`, and `TestAGapIsLeftOnlyInTheWindowThatHeldItsEvents` in `internal/authority/controller`. The simulation now copies logs with uncommitted entries too, and requires that every event which was confirmed before the copy outlasts the accepted loss.
