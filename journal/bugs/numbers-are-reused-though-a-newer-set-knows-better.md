# Numbers were used again though a newer set knew better

## Found by

An independent test of epochs and recoveries.

## How it showed

The servers booted from images that were older than `set add`. They confirmed a used number beside three running nodes that had seen it, and
halted only afterward.

## Cause

The first leader waited only for the nodes that its log listed. Others began to call the servers once they had missed a leader for a while.

## Fix

Storage nodes call the servers every second, the leader visits unlisted callers twice a second, and it asks for at least 3 s after a start
without its witness. That costs one small call a second from each storage node to each server.

## Test

`TestOnlyASetThatTheOldDisksLackKnowsThatTheyWentBack` in `internal/testing/nodesim`.
