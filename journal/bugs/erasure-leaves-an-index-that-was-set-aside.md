# An erasure left an index that had been set aside

## Found by

Reading the code, during the fix of [the other indexes that stayed](erasure-ends-while-a-node-with-the-old-index-is-down.md).

## How it showed

In a test, the index of an archived run lay in a node's folder `abandoned`, as after a recovery. The erasure ended on that disk, and the index with its subjects' hashes was still there.

## Cause

An erasure waits only for abandoned files that may hold events, and deleted an index only if a run of this history had replaced it.

## Fix

It deletes every index there. An index holds no event, and nothing reads one from that folder. At first only the disks' step did so. An independent test's reading showed that an index can be set aside later, so the last step now does it too.

## Cost

None.

## Test

`TestAnErasureDeletesAnIndexThatWasSetAside` and `TestAnErasureDeletesAnIndexThatWasSetAsideAfterTheDisksStep` in `internal/storage`.
