# A group's lag was too low after a seek to a time, and a rule passed it

## Found by

An independent test of inboxes, states and retention.

## How it showed

In a quiet cluster, a group that was moved back by 25 s showed a lag of 3 s. An age limit of 10 s was accepted, and deleted its events.

## Cause

The lag took the last append's time label for the present, and the guard went by the lag.

## Fix

The lag uses the server's wall clock if that is later. The guard no longer uses the lag. The guard runs the sweep with the new rules and commits nothing, as [the design](../what-readers-need.md) says.

## Cost

Until the share has read a page, a server whose wall clock is ahead shows too high a lag.

## Test

`TestAGroupThatIsMovedBackInAQuietClusterIsThatFarBehind` in `internal/testing/nodesim`.
