# A cancelled removal left the nodes of its host unready

## Found by

An independent test of the storage sets, on real processes.

## How it showed

After `set remove 1 --into 2` and `set cancel 1`, the nodes of set 2 answered 503 on `/readyz` for good.

## Cause

A node had to be a whole copy of every set that it had files of, and the partial copy of set 1 stayed.

## Fix

A set that has dropped the node does not count, as long as the node has another. The partial copy still takes its space until the next erasure.

## Cost

None.

## Test

`TestTheFilesOfASetThatHasDroppedANodeDoNotKeepItUnready`.
