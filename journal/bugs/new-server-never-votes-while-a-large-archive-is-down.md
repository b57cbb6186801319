# A new server never voted while a large archive was down

## Found by

An independent test of stored history.

## How it showed

With 40 objects in an archive that was down, `member replace` waited and the new server stayed a learner, though its peers had every index. One more failure stopped the cluster.

## Cause

A new node takes all but the newest 32 archived runs from its ledger, and meanwhile asks no peer for them. That needs a listing of the archive, which failed, so the node's copy never began at the start of the log.

## Fix

While that listing fails, or the archive gives no answer for 6 s, the node copies from its peers, as release 0.6.0 did. Where all peers that answer have evicted an index, it takes the name alone, as they have.
The first fix had neither the 6 s nor the names, so it still hung with a silent store or with evicted indexes. See [the rule](../local-work-first.md).

## Cost

During an outage a new node copies its peers' files of the archived runs, which is up to the size of their index cache.

## Test

`TestANewDiskCopiesItsPeersIndexesWhileTheArchiveIsDown` in `internal/storage`. `TestANewServerVotesWhileALargeArchiveIsDown` and `TestANewServerVotesWhileAnArchiveWithEvictedIndexesIsSilent` in `internal/server`.
