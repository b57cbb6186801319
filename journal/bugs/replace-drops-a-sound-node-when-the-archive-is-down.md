# `set replace` dropped a whole node while the archive was down

## Found by

An independent test of the storage sets, on real processes.

## How it showed

A node that reported "cannot archive old history" was replaced. The set dropped it within 3 s, when the new node had 2 KB of 20 MB, and `set cancel` could no longer keep it.

## Cause

A replacement ends early if the old node fails, and any problem in its report counted as a failure, even one of another set.

## Fix

The old node has failed only if it does not answer, lacks events, has a fault of the whole disk, or cannot store, read or seal new events (`sets/failure.go`). The leader tells these apart by the first words of the problem, which the nodes of every release share. A new field of the report would have helped only after an upgrade.

## Cost

None.

## Test

`TestAReplacementKeepsAnOldNodeThatOnlyFailsAtUpkeep`, and the planted bug `upkeep-fails-a-node`.
