# Making background work give way

## The problem

A trace of 038032ff at 125,000 events/s showed background work during 28% of the time, and during 95% of the slowest appends. Sorting alone overlapped 63% of them.
Five places yielded, each in its own way. Only compression offered its core to other threads. Unpacking, the radix sort, checks and sweeps did not, and nothing ever left the disk alone.

## On the cores

We ran two compressing threads on two cores, beside a chain of six threads that each work for 50 µs and wake the next, as an append's steps do. These are two runs of 2 s.

| The background threads | The chain's p99, ms | Their work, against flat out |
| --- | --- | --- |
| None | 0.95, 1.05 | |
| Flat out | 7.7, 8.8 | |
| `runtime.Gosched` each 256 KiB | 9.4, 8.6 | 112%, 97% |
| A sleep of 100 µs each 256 KiB | 6.5, 6.6 | 69%, 77% |
| `sched_yield` each 256 KiB | 1.6, 1.5 | 76%, 68% |
| `SCHED_BATCH` with turns of 100 ms, on a locked thread | 1.2, 1.1 | 83%, 87% |
| **`sched_yield` each 32 KiB** | **0.75, 0.61** | 69%, 74% |
| The last two together | 0.61, 0.51 | 69%, 81% |

We had expected long turns to win, as they did in an earlier trial. But yielding often is better, needs no locked thread, and works before Linux 6.12. Both together gain too little for a second mechanism.
Sleeping is nearly useless, probably because a thread that has slept is owed time. Idle priority [was rejected earlier](measurements/tail-latency.md), since it can hold up the garbage collector.

Beside a thread that never sleeps, each yield would cost the job a whole turn, and slow it about 60 times. So it skips the yields that would leave it less than a quarter of the time.

## On the disk

A thread wrote and synced 32 KiB back to back, beside two background writers or one that freed a file. The variants took turns on one virtual disk, which others used too.

| Background | A sync's p50, p90 and p99, ms | Background MB/s |
| --- | --- | --- |
| None | 0.19, 0.26, 0.48 | |
| Writes of 1 MiB, as copies were | 0.83, 1.50, 2.32 | 2,700 |
| Writes of 256 KiB, as sorts were | 0.40, 0.58, 0.99 | 1,800 |
| **The same, resting three times as long as each took** | **0.20, 0.34, 0.55** | 340 |
| With 128 KiB | 0.19, 0.28, 0.45 | 190 |
| Freeing 2 MiB at a time | 0.66, 1.10, 2.34 | |
| **The same, with rests** | **0.19, 0.36, 1.11** | 480 |

Small pieces alone do little, because the next one is queued at once. A rest in proportion to the write's own time needs no setting for the disk's speed. Go rounds a short sleep up to a millisecond, so later rests make up for that.

## Never behind for good

One `priority.Pacer` does both, and travels in the job's context. It stops giving way when its job is urgent:

- Sealing is urgent once three windows wait, or [a node of the set has under 4 GiB free](bugs/paced-sorts-fill-a-followers-disk.md). A sort now takes helpers only when two do, so in a calm set it is one thread.
- Upkeep is urgent when two groups more than usual wait to be merged, when work has waited for a minute, or below 4 GiB free. Doors begin to brake at three groups.
- Work that a reader waits for always is.

The price is that an erasure or the rebuilding of a node, which the disk bounds, can take up to four times as long, even in an idle cluster. We did not time those.
Nor have we yet timed what pacing alone gains for the p99 of a whole scenario.
