# After a restore, each snapshot held up appends

## Found by

An independent test of restores.

## How it showed

With 16 million shards and one restore, an append waited up to 1.4 s during `verify`. Four notes at the limit of shards would also have overflowed a block's 32-bit length. No release had this fault.

## Cause

The notes of the streams' ends at each fork were part of the snapshot's head, which is built under the lock and written as one block.

## Fix

The head has only each note's index and count. A note never changes, so a snapshot shares its pieces of 24 KiB, and writes them as its last items. Only the last few need the lock, since the last block closes the snapshot.

## Cost

The format of version 8 changed before its release. A note still takes 16 bytes for each stream.

In one run on a busy machine, with 16 million shards and one restore, the longest append during `verify` took 16 ms, and a server used 322 MB in place of over 1 GB. During two backups it took 135 and 64 ms, against 24 ms before the restore. Those backups have 272 MB in place of 16 MB, but the wait has not been traced.

## Test

`TestASnapshotWritesTheNotesInSmallBlocksWithoutTheMachine` in `internal/authority/state`.
