# A follower with less room than one write stayed stuck

## Found by

A second reader of the test for [an earlier fix](follower-whose-log-fills-its-disk-stays-stuck.md), which had been eased after it failed.

## How it showed

With 3 MiB of room for the log and 150 events of 32 KiB, the follower never took the last event in 5 of 24 runs, eight at a time on four cores.

## Cause

There were four, and each fix showed the next.

| Cause | Seen in |
| --- | --- |
| All entries that came while the disk was full went into one write, which was larger than the whole room | 4 of those 5 |
| The log kept room to record a compaction only from half a second after the start. This is inferred from an empty last segment | The fifth |
| A snapshot began only when an entry was applied. So a stuck log never got one for its last entries, which kept the segments that had the room | 4 of 64, once the first two were fixed |
| The write that records a compaction needed a block in a new segment, while the old one held all the room | 2 of 96, once the third was fixed |

## Fix

A write that does not fit leaves half of its entries to the next one, until it fits or has only one. Each part is acknowledged and applied like any other
write. So the disk passes only through states that it would have had if the entries had come later, and `models/logged.pml` needs no new step. A write that
changes the server's trust in its log, or its epoch, is not split.

The log is told at the start that its disk is short of space. A follower that has been stuck for a second saves a snapshot of all that it has applied.
A write stays in the old segment if the next cannot be begun. That segment may then come to fill the disk alone, so once all its entries are compacted, it gives the next one a block from its end.

## Cost

A large write is coded again for each halving, and a stuck follower may save one more snapshot. A server whose disk has been short of space writes about 6 KB of zeros with each write, where it wrote 1 KB.

## Test

`TestAFollowerWhoseLogFillsItsDiskGoesOnOnceItsPeersHaveSealed` in `internal/server` has its first figures again, and passed 160 of 160 runs in the same setting.
`TestAFollowerAppliesAsMuchOfAWriteAsFitsItsDisk` in `internal/authority/consensus` and `TestALogWhoseOnlySegmentFillsTheDiskGoesOnOnceThatIsCompacted`
in `internal/authority/wal` have no race. Only the first test covers the second and third causes.
