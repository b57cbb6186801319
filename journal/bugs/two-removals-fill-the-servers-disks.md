# Two removals together filled the servers' disks

## Found by

An independent test that followed up a suspicion from reading the code, on real processes.

## How it showed

Two sets of 220 MiB were removed at once to servers with 666 MiB free. Both were accepted, and all appends stopped.

## Cause

The check for room left out what other removals had yet to copy.

## Fix

It subtracts that from the free space (`controller/room.go`). A copy still has no guard of its own, so appends that arrive meanwhile can use up the room.

## Cost

None.

## Test

`TestRoomLeavesOutWhatANodeHasYetToCopy`.
