# Three faults of adoption

## A grown pool stopped all appends

A pool with partitions records what an adopted stream's last own token stored when the block first appends to it. It recognised that moment by the stream's token being no higher than any that it had adopted.
Blocks that were added later start at token 1, so for them every batch looked like the first, and ended the same token again. A run refuses two ranges of one token, so the window could never be sealed.
With 30 KB events on three servers, release 3835a9c stopped for good after 4,470 appends to an unrelated stream.

| Option for apply | Why not |
| --- | --- |
| Raise the tokens of added blocks | Blocks that exist already would go on repeating ranges until their tokens had passed the mark |
| **Ask whether the stream was adopted** | Chosen. Added streams never were, so it also cures the blocks that exist |

That prevents the fault, but cures no stopped cluster: its verdicts are committed, and their digests cover the ranges, so a replay must produce them again.

| Option for recovery | Why not |
| --- | --- |
| Drop the repeats when a window is sorted | They can also lie in two runs that are merged later. The sort, the merge, the check of a run and `verify` would all have to drop the same ones |
| **A run may hold a token's range in pieces, each after the last** | Chosen. It is one condition in the writer, and overlapping or unordered ranges are still refused |

Nothing reads those pieces, since a block's token is settled under the block's own id. The stopped cluster above was started with the new program: it took 200 MB more, gave a backup, and
`verify` agreed on all 11,141 events. A smaller folder that the release wrote is kept as a test.

## Adopted blocks stored everything again

A stream's cursor is a position in its own source, and a block's is one in a partition, so neither can be made from the other. The documents said that blocks start with no cursor, and the pool dealt them at once.
Starting such a pool paused without being asked would have left workers waiting with no reason given, and a resume would have done the same harm. So creating it active is refused, and so is a resume
while a block has no cursor and one of its streams has. Streams that never had a cursor adopt as before.

## An orphaned grant

Whether a grant answers an acquire was worked out from the shard's pool when the worker fetched it. If a pool adopted the shard in between, the client took the grant for the pool's, and nobody released it.
The grant now records that when it is made.
