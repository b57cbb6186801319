# Unapplied changes were unbounded until the upgrade was finished

## Found by

A review of the fixes that need cluster version 6.

## How it showed

At version 5, one write key could leave over a million changes unapplied, and go on until the servers had no memory left.

## Cause

The bound is a rule of apply, and a server of 0.5.0 would accept what a later one refused.

## Fix

Below version 6 the leader makes the same check before it logs a door's commands. A door expects one answer for each command of an entry, so the leader puts an empty request in the place
of one that it refuses, and gives that the answer "unavailable". Every release applies an empty request as an invalid one, which changes nothing.

## Cost

The leader goes by the state that it has applied, so the requests that are already queued can pass the bound. A leader that still runs 0.5.0 checks nothing.

## Test

`TestTheLeaderBoundsUnappliedChangesAtVersion5` in `internal/authority/replica`, which failed before.
