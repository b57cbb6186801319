# A move and a backup did not use the second copy of an index

## Found by

An independent test that flipped a bit in an index which every node had evicted. No release had this fault, and no event was lost.

## How it showed

`archive move` stopped at that object until some read had met the damage. With an erasure under way it could stop for minutes: the erasure waited for the move, and a follower mends no object
that an erasure has yet to clean. A backup failed once at each node.

## Cause

[The second copy](../index-cache.md#the-second-copy) is used when a job fails and is tried again. A move reads objects without any set, and an export cannot take back what it has sent.

## Fix

A move joins the object's blocks with the second copy, from either address, and so the object arrives mended. An export checks an evicted index before it sends the run, and restores it from the copy.

## Cost

A backup reads each evicted index once more, which adds under 2% to its reads (worked out from the sizes of the copies).

## Tests

`TestAMoveTakesAnObjectWhoseDamagedIndexNoReadHasMet` in `internal/server`, and `TestADamagedEvictedIndexFailsNoExport` in `internal/storage`.
