# One lost run costs a stream its earlier events if it moved during that run

## Found by

An independent test of the fixes of storage.

## How it showed

`set accept-loss` trimmed each such stream from its start, though its first events were sound in the other set. The dry
run did list that.

## Cause

The last loop of `placesFor` judges the order of two sets' pieces by their extents, which overlap, and so finds no place
for a gap.

## Fix

The state says in which set a stream was at each log index. A gap's places are the parts of lost pieces during which the
stream was in their set. Those never overlap, whichever sets they are of, so a loss in two sets needs nothing more. A gap
in a run is dated at the end of its place, so a feed meets it in the round that ends with the move. Only if the stream
left a set and came back during one run does the leader read the log indexes of the events around the gap.

The command also no longer falls back on a trim. If one would delete an event that some node can read, both the dry run
and the command are refused, and name the streams. That is so before `upgrade finish`, for a lost run of format version 1,
whose stand-in cannot hold a gap, and for a lost trim that has freed only later events.

A run's stand-in was limited to 524,288 gaps, which had to fit in a frame. It now takes as many calls as it needs.

## Cost

A gap's log index goes with it to the nodes, in version 4. In the cases above the set stays stopped until the operator
finishes the upgrade, or trims those streams.

## Test

`TestALostRunCostsAStreamThatMovedNoEarlierEvent`, `TestALostRunCostsAStreamThatCameAndLeftNoEarlierEvent`,
`TestALossInTwoSetsCostsAStreamNoEarlierEvent` and `TestALossDuringAnUpgradeCostsNoEarlierEvent` in `internal/server`, and
`TestAGapOfAMovedStreamLiesWhereTheStreamWas` in `internal/authority/controller`.
