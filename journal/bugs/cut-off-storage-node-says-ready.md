# A storage node that was cut off said that it was ready

## Found by

An independent test of the storage sets.

## How it showed

A storage node lost all its links while its set took appends, and `/readyz` still gave 200 after 30 s.

## Cause

A node with files compared itself with its own ledger, however old that was. It also asked only for the sealed events, and
those from before its start.

## Fix

A storage node is ready only if it holds all that its ledger showed at some time in the last 3 s, by the clock that counts
suspension, and its door is in touch with a leader. Its `problem` metric follows.

A first version looked only at the door. It missed a node that the leader cannot dial, and one that is still copying after a cut.

## Cost

With no leader, storage nodes are not ready, like all other nodes. Nor is one that is more than 1 to 3 s behind.

## Test

`TestANodeThatHearsNoLeaderIsNotReady`, `TestAfterAGapANodeMustHaveAllThatTheLedgerShows` and `TestAStorageNodeIsNotReadyWithoutALeader`.
