# After a vouch, one server's feeds left out a whole stream

## Found by

An independent test of the readers, on real processes.

## How it showed

A paused server woke after a vouch and took the leader's snapshot. Its feeds left out a new stream that had the id of a
lost one.

## Cause

The readers' cache of names outlived the state that it came from.

## Fix

The names, the ranges of each prefix and the searches for a time now belong to one state machine, and are looked up
under its lock (`query/memory.go`). Clearing them after the machine is replaced would have left a moment in which a feed
could use the old ones.

## Cost

None.

## Test

`TestAFeedForgetsTheNamesOfAReplacedState` in `authority/replica`.
