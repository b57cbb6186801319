# Where the wait went, on one machine

The machine is a 32-vCPU KVM guest (AMD EPYC) with one virtual disk, ext4 mounted with `discard`. It held three servers
and the whole fleet. Unless it says otherwise, a figure is one run of a few seconds, with other work on some of the
cores, so only large differences count. Current figures are in `docs/performance.md`.

## The start

On a quiet machine the first working version did `harborline-shared` at a p50 of 5.6 to 6.8 ms and a p99 of 17 to 23 ms,
and used 24 cores. A bare Raft group had done the same rate at a p99 of 1.7 ms. The profile was flat.

## Sealing took half of each server

zstd cost about 3 µs an event in the sealer, against the 0.85 of the first experiment. At 2 million events/s three
servers would need 18 cores for it. Sealed runs now use MinLZ, and merges, which can wait, use zstd. A fresh run
has 100 bytes an event instead of 68. MinLZ's fastest level would save a further fifth of its time (241 against 304 ns an
event) and cost 7 more bytes; we kept the bytes.

## The system filled the machine at any load

The telling run was at a tenth of the load: 50,000 events/s still took 11 cores, with a p50 of 3.5 ms. Waking a sleeping
thread takes the waker 12 µs here and the sleeper 40, and an append crosses a dozen threads. Every loop ran as often as it
could, however little it carried. At 150,000 events/s, on 16 cores and tmpfs:

| Change | Servers, cores | Fleet, cores | p99, ms |
| --- | --- | --- | --- |
| Doors send whenever they can, renewals too | 7.4 | 6.7 | 33 |
| Bundles are spaced, and renewals gather | 6.0 | 7.2 | 10 |
| Socket calls are raw, and sessions on one connection renew together | 5.6 | 5.6 | 6.5 |
| The generator sleeps on a timerfd, once a millisecond, on one thread | 5.9 | 3.1 | 4.3 |

The surprise was Go's monitor thread. Any ordinary system call in an idle process wakes it, and it then polls every
20 µs. It was 36% of a worker process's CPU. Reading the boot clock woke it too.

The last row changes the load generator, not the product. It adds up to 1 ms of lag, which counts in every wait.

## The tail was the disk

With that done the median was 2.5 ms, but single seconds had a p99 of 20 to 40 ms. A trace of every write and sync showed
the whole device stalling for 6 to 15 ms, always while runs were being written. Three writers synced 40 KiB every 0.7 ms,
while three others wrote 300 MB/s in different ways, for 7 s each:

| The background writers | Sync p99, ms | p99.9 |
| --- | --- | --- |
| None | 0.5 | 6.0 |
| New files in bursts, later removed | 8.7 | 15.7 |
| The same, evenly paced | 9.7 | 14.2 |
| The same, with `sync_file_range` | 11.2 | 15.9 |
| The same, after `fallocate` | 12.2 | 16.0 |
| New files, never removed | 4.0 | 12.5 |
| **Over old files** | **1.2** | **3.5** |

We had guessed at pacing, and it did nothing. It is freeing and taking blocks that stalls. So `disk.Recycler` writes new
runs and snapshots over removed ones. Over 30 s at 500,000 events/s the p99 went from 12.0 to 5.9 ms, and the worst second
from 25 to 7.6. It keeps up to 2 GiB of spares, and gives them up when under 4 GiB is free. Merged runs still take fresh
blocks, as history must.

Before that change, and with other work on six cores, `paused-holders` had a healthy p99 of 17.9 ms and `stampede` a healthy
p50 of 13.6 ms, both over their bounds. After it, and with gateways kept to six cores and the machine quieter, they had 7.6 and 3.5 ms.

## What did not help

| Tried | Result | Commit |
| --- | --- | --- |
| Asking the kernel for 100 µs turns | No change at 500,000/s. At 1.5 million/s the p99 was 539 to 614 ms against 85 to 115, in the quiet runs | 93f1431 |
| Spacing proposals at the leader too | 12% less CPU, and 0.5 ms more on the median. The log's own group commit already batches | 3f073ac |
| Direct I/O for the log, and for runs | p50 at 1.5 million/s: 6.1 ms without, 7.6 and 10.9 with | 2642295 |
| Syncing background files every 16 MiB, not every 1 | p99 105 ms against 18 | 2642295 |
| `GOGC=800` | Twice the memory, and the same tail | |
