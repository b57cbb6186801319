# An idle set never saved the commits that it had seen

## Found by

An independent test of the suspicions that the journal had recorded.

## How it showed

All nodes lost power 20 s after an append to set 0, and the servers' disks went back to before it. The storage nodes were sound, but the
number was used again.

## Cause

A node saved its mark only at a verdict of its own set, or at a change of leader.

## Fix

A storage node saves it whenever the log has grown, at most once a second. An idle node therefore syncs one small file a second for each
set.

## Test

`TestAnIdleSetBootsLateAndTheRightDisksReturn` in `internal/testing/nodesim`.
