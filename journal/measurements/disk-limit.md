# When the disk is the limit

## Problem

`large-events` had a p99 of 8 ms on some days and of 1 to 9 s on others. The long runs showed no gap: the rate just fell a little short for some seconds, and a backlog grew.

## What it is

Three servers write 1.65 GB/s to one virtual disk: 720 MB/s of log, 690 of sealed runs, and the rest merges and snapshots. Three `dd`s wrote 1.74 GB/s to it in requests of 256 KiB,
and 2.6 GB/s in requests of 1 MiB, with no flushes. How much the host gives varies from minute to minute.

A scratch build timed each seal. Of a window's time, compressing took 150 to 170 ms and the final sync 5. **Waiting for the disk took 60 to 100 ms in good seconds, and 300 to 600 in bad ones.**
A server must seal nine windows a second and may work on six, so at about 500 ms applying has to wait, and then so do appends.

Fresh page cache cost another 115 ms a window once the spare files were used up. This VM gives free memory back to its host, and the first touch of it takes 4 ns a byte.

## Options

Runs of 10 to 12 s, in turn. The spread between like runs is larger than most differences.

| Tried | p99 of `large-events`, ms | Against |
| --- | --- | --- |
| **No zeros ahead of large writes** (2d59386) | 26, 256 | 1,647, 1,450 |
| Runs go to the disk 1 MiB at a time, not 256 KiB | 211, 610, 186 | 1,917, 2,269, 105 |
| The same, once the zeros were gone | 299, 588 | 378, 447 |
| 2 MiB at a time | 3,252, 2,384, 1,671 | 1,917, 2,269, 105 |
| No merging at all | 1,217, 130 | 9,306, 412 |
| Runs dropped from the page cache once written | 474, 318 | 3,891, 571 |

The log writes zeros ahead of itself until it has old segments to use again, which spares each sync the file's metadata. For a write of 30 KB that halves the sync. For one of 250 KB it
only doubles the bytes, and it did so just while a new cluster was busiest. A fresh segment is now left as a hole once writes average 96 KiB. It still has its full size, so it is used again
like any other.

Dropping runs from the cache does remove the 115 ms, but then merges and recent reads go to the very disk that is short. At 2.5 million small events/s it gave a p99 of 39 and 220 ms against 282 and 36.
None of the others was kept.

## What is left

Each event is written twice within a second, to the log and to a level 0 run. A design that kept the log as level 0, with an index beside it, would take 40% off the bytes. It would make the log part
of history, so that repair, catch-up and snapshots could no longer deal in runs alone. With a disk for each server the need is 550 MB/s, so we did not build it.

## Small events meet it too

Ten times the peers' peak is 2.8 to 4.1 million events/s. At 3 to 3.5 million the three servers write 1.8 to 2.3 GB/s to the one disk. A scratch build logged every slow step there.
The p99 was set by stretches of about half a second in which each write to the log took 30 to 40 ms, on all three servers in step. And after some tens of GB without a pause, the host slows the disk:
`dd` wrote 26 GB at over 3 GB/s, and then got 0.3 to 0.6 GB/s for ten seconds.

| p99, ms, in the peers' driver | 3 million/s | 3.5 million/s | 4 million/s |
| --- | --- | --- | --- |
| On the disk | 25, 69 | 16, 11 | |
| In memory | 1,225, 4.0, 5.6, 4.6 | 201, 28, 9.0, 13 | 98, 23, 2,212, 1,573 |

The first run in memory touched pages that the host had yet to supply. So without the disk the limit is about 3.5 million, where 26 cores are busy: 17 in the servers and 9 in the driver. Of all 32, compression and
its undoing take 5.3, and clearing fresh pages 2.7. Half of these runs kept six spare arenas for 128 windows, which made no difference that we could tell.
