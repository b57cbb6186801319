# A seek past a partition's end skipped events, once the partition had grown

## Found by

A trial of a suspicion that the journal had recorded.

## How it showed

With the workers stopped, an operator typed `--cursor 300` for 30. The partition grew from 30 events to 400, and its age limit deleted 270 that were never handled. Nothing reported it.

## Cause

A seek stored whatever was typed. Only the next holder compared the cursor with the end, and by then the end had moved.

## Fix

From version 8, apply judges the seek, in `judgeInboxSeek`. It refuses a number past the end of the inbox that the cursor names, or else of those that the pool reads.
A pool that has never had a worker may read any inbox with as many partitions, so the number must fit one of those. The worker already refuses a bare number that fits two.

We also considered noting the log index with the cursor, and having the worker judge by the end at that index. That needs a change in four clients and the index of each event, and tells the operator only later.

## Cost

A rule of apply, and a field `force` in the seek. A new pool of another source needs `--force` for a seek to a bare number, if an inbox with fewer events happens to have as many partitions. Until `upgrade finish` a seek is not judged.

## Test

`TestASeekInAnInboxIsJudgedWhenItIsApplied` in `internal/authority/state`, and `TestABlockThatIsBehindItsInboxShowsAndIsSpared` in `internal/testing/operations`.
