# `set accept-loss` refuses an object that was uploaded and not yet committed

## Found by

The simulation of nodes, once each in seeds 95 and 6054.

## How it showed

A lone server lost its runs just after an upload. The command then refused for good, since the object "cannot be shown to be of this history". The operator's only way on was to move it
away, and so give up events of which it was a sound copy.

## Cause

An object counted as of this history only if it ended at a known cut, since a history that was given up may share its start. The run that began at its end was lost too.

## Options

| Option | Why or why not |
| --- | --- |
| The simulated operator moves the object away | Tried, and taken out again: the test then allowed the loss of its events |
| An accepted loss only declares a gap, and an import fills that from any copy | It removes every such refusal, and the searches with them. But reads, feeds, backups and erasures all take a gap as final, and it was not built |
| The state keeps the digests of all cuts that are not archived | It covers every case, but grows without bound while the archive is down |
| **An object that begins at a known cut of the present epoch is of this history** | Chosen. It needs no new state |

## Fix

A digest covers its entry's index and times, so a cut at or after the entry that began the present epoch was made in that epoch. Within an epoch the log never goes back, and only sealed runs
are uploaded. So no other history leads on from that cut, and the object's end becomes a known cut too.

That was not enough. A story that loses the disks right after an upload still stalled, in 2 of 161 runs. Small merges run at once, so a later run had been uploaded while the one before it was
being merged, and neither of its ends was known. A run that does not begin where a committed one ends now waits a minute longer. It cannot wait for good, since a merge may need the room that its upload frees.
The story then passed 602 times of 602.

## What is left

The refusal stays for a set's very first object, whose start has no digest, for one that begins before the latest recovery, and for one that has gone out of turn. Nothing tells those from objects of another history.
Committing each name before its upload would cover them all, for a second log entry and a new rule of apply.

## Tests

`TestAnUncommittedObjectIsTakenIfItBeginsInThePresentEpoch` and `TestARunWaitsAWhileForTheOneBeforeItToBeArchived` in `internal/storage`.
`TestKnownBugAcceptLossRefusesAnObjectThatWasNeverCommitted` shows the three cases that are left.
