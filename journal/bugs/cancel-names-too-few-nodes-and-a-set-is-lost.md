# Commands gave up nodes that held a removed set's only copies

## Found by

An independent test of the storage sets, on real processes.

## How it showed

All three nodes of set 2 were being replaced at once, and set 1 was removed into it meanwhile. `set remove` said to delete set 1's nodes.
`set cancel 2` then named only set 2's old nodes as needed. Once the new ones were deleted, none of set 1's 100 events could be read. No node had failed.

## Cause

A removed set, the guest, follows the nodes that its host is changing to, and its change could end before the host's. It was then held only by
nodes that a cancel takes away again. Its holder and its members disagreed until it had been copied back, and each command had its own test of
what could be stopped, which went by the holder. An erasure made it worse, since nodes that have left a set then delete their copies of it.

## Fix

- **Sets that share nodes end their changes in one log entry** (`sets/ending.go`). A guest waits for its host, and a set waits for every removed set
  that has one of its leaving nodes as a member. So a guest is always on the nodes that a cancel would keep. This also makes `SetRemoved` true for
  programs that use the API. The leader decides it, so it needs no new version of the cluster.
- **One check decides for every command** (`sets.StillNeeded`). A node is needed while any set lists it, whoever holds that set, or while a set that
  it held lacks a whole majority. `member remove`, `member replace`, `set replace` and `set remove` all ask it. That covers a guest that an earlier
  release has already left on the wrong nodes.
- `set cancel` also names the nodes of each removed set that is still being copied.

The first attempt at the simulation did not find the bug in 12 runs: a guest was copied back in an instant, before the operator had looked. It now slows that copy too.

## Cost

A removal into a set whose nodes are being replaced ends only when that replacement does, or is cancelled. A `set remove` that is run again after it has
ended no longer knows the set's old nodes, so it waits for any other removal that is under way. No format or message changes.

## Test

`TestARemovalIntoAChangingSetEndsOnNodesThatNoCancelTakesAway` and `TestAGuestStaysOnItsHostsNodesUntilTheHostLeavesThem` in `authority/state`,
`TestCommandsKeepTheNodesOfAnotherRemovedSet` in `cli`, and `sets/needed_test.go`.

In the simulation, runs with `Overlaps` give overlapping replacements, removals, erasures and cancels while copies are slow. The operator turns off
every node that it is told it may, disk and all. `TestOverlappingChangesFreeNoNodeThatIsNeeded` does the same with no other fault.
The planted bugs are `guest-ends-before-host` and `needed-by-holder`. With the first, a search from seed 1 found the bug in one of its first two runs with `Overlaps`.
