# An unforced trim passes a group whose creation came first

## Found by

An independent test of the unreleased guard of trims.

## How it showed

In 15 to 19 of 40 rounds, a trim that raced the creation of a group deleted its unread events.

## Cause

Only a seek outdates the guard's verdict.

## Fix

A guard's verdict holds until a command places a reader of that stream. The state counts seeks and creations of groups together, and each group or pool remembers the count
at its last one. Apply refuses the trim if one with a later count than the guard's reads the stream. That also ends [the starving of trims](seeks-of-other-groups-starve-a-trim.md).

The first fix counted only seeks of groups and blocks. An independent reading saw that a seek of a stream of snapshots also changes what its block needs, so any other seek now counts for every pool with blocks.

A rule's sweep needs nothing of the kind, since a rule can wait only for a group that exists, and that group cannot be deleted.

## Cost

Each group, and each pool with blocks, has one more number in the state. A trim that any such command overtakes looks at every pool once.

## Test

`TestOnlyItsOwnReadersOutdateTheVerdictOnATrim` in `internal/authority/state`, and `TestATrimStopsNoGroupThatWasCreatedWhileItWasOnItsWay` in `internal/testing/nodesim`.
