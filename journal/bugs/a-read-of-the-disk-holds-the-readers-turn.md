# A rewound group took 40 s for a page, since reads of the disk held the readers' turn

## Found by

The simulation, with seed 131500484.

## How it showed

On one core, with reads of up to 10 ms and hundreds of tiny runs, a group that was moved to the start did not catch up in 75 s.

## Cause

The server had one turn for readers, and a reader kept it while it waited for the disk.

## Fix

A reader gives up its turn while it opens a run or reads its index or blocks (`storage/slow_reads.go`). It does so only for the 64
reads that follow one which took 500 µs, so reads from the page cache do not queue again. At most 32 readers wait in that way, and
further ones keep their turns. They are counted apart from those that wait for other machines, which they would otherwise crowd out.
A read of the bundle log keeps its turn, because other readers wait for the same bundle with theirs.

## Cost

Two readings of the clock for each read of a run, and up to 32 more pages in memory.

## Test

Seed 131500484 of the simulation failed 4 of 9 replays before, and none of 9 after.
`TestWaitsForTheDiskOverlapUpToABoundAndNoneIsRefused` in `sys/turns`.
