# A node that had left a set erased the only copy of its events

## Found by

A review of the erasure's code, after an independent test of the operator's tools had found such copies.

## How it showed

A set's events were copied to other nodes by a removal, which was then cancelled, or lost in a vouch. The set's own nodes had lost their disks. The other nodes, which the set did not list, deleted their runs for an erasure. That could be an earlier one which they had yet to note.

## Cause

Such a node took it for granted that the members had all that was sealed. Empty members can still seal an erasure's cuts.

## Fix

It first asks the members for their runs. It deletes nothing until a majority of them, or of the next members, has every sealed run. A tester then showed that a listed run may be damaged on every member, or have lost its object. So the node also reads a sound copy of all that its own runs cover, from a member or from the archive. An erasure waits meanwhile, and now gives that node's reason.

## Cost

One list of runs from each member, for each try. Each node that has left reads the history that it holds once more over the network, and needs room for one run. It cannot join that set again until it is done.

## Test

`TestANodeThatHasLeftASetKeepsItsRunsUntilMostMembersHaveThem` and `TestANodeThatHasLeftASetKeepsItsRunsUntilItHasReadAnotherCopy` in `internal/storage`.
