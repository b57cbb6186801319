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

The command is refused while any listed node reports files of a set that has lost pieces and does not list that node.
The message gives the `set remove` that makes those nodes part of the set again.

The new node of a `set replace` that a vouch has lost is in no list, so the cluster cannot know of its copy. Only the
operator can bring it back, by repeating the replacement.

A first version looked only at sets with a missing run or bundle. An independent test of it got past that with a lost
object, and with a run that was damaged on every member. A second version covered each set that had held a listed stream.
The simulation (seeds 9901245 and 9901292) showed that this refused for good: a server that replays its log opens the set
again, even after its folder was moved away. So the check now covers the sets that have a loss, and passes over a node that
has only what it copied during such a replay. Passing over empty folders alone was not enough, since a replay copies runs too.

## Cost

If the stray files are of no use, the operator must move them away first. The simulation's operator does so now,
since seed 44 otherwise waits at the refusal.

## Test

`TestALossIsNotAcceptedWhileACancelledRemovalHasLeftCopies` in `internal/server`.
