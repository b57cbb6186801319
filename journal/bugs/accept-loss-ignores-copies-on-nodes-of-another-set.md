# `set accept-loss` gave up events that the nodes of another set held

## Found by

An independent test of the operator's tools, on real processes.

## How it showed

Set 1 was removed into set 2, and its old nodes were deleted. A vouch then lost the removal. As the runbook says, the
old nodes were started on empty folders and the loss was accepted. That trimmed all 200 events, though each node of set
2 had them. A cancelled removal did the same, with no vouch.

## Cause

A survey asks only the nodes that a set now lists.

## Fix

Before anything is given up, each member copies from such nodes the runs and bundles that it lacks or cannot read, and the survey is
taken again. A node that has files and hears from no leader calls the servers, so the new node of a `set replace` that a vouch has lost
is asked too. The leader first has it [enter the epoch](../epochs-in-storage.md), which is why its runs can be trusted with no ledger.

The first fix only refused the command, and named the `set remove` that would list those nodes again. It took three versions to decide
which sets and which files should count, since a server that replays its log opens a set again even after its folder was moved away.
Where the files were of no use, the operator had to delete them by hand, and the simulation was changed to do that. Copying needs
no such judgement: files that are of no use are simply not taken. That change to the simulation is undone.

## Cost

A stray node's bundles of sealed windows are not used, and neither are the sound blocks of a run that is damaged there too. Its disk is left alone.
A node that is down is not asked.

## Test

`TestTheCopiesThatACancelledRemovalHasLeftAreUsedBeforeAnythingIsGivenUp` and `TestTheNodesOfALostReplacementGiveTheirEventsBack` in `internal/server`.
