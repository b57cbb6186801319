# Release 0.8.0 in turn with 0.7.0

Release 0.7.0 is 93bd355b. Each commit ran with its own driftlab and TLS, on an otherwise idle VM with 32 cores (AMD EPYC) and one disk. Each pair of runs had a new seed, and 0.7.0 went first.
No run broke a promise, left an event unconfirmed or lost a healthy lease. Cells list every run, in order. **Every scenario was shortened.**

## Harborline

These had `--set warmup=3s --set duration=12s`. The first two rows are of one VM, and the others of another, where the last run was left out for lack of time.

| Commit | Steal, % | p50, ms | p99, ms | Longest wait, s | The nodes' µs for an event | Bytes written for an event |
| --- | --- | --- | --- | --- | --- | --- |
| 93bd355b | 39, 22, 13 | 218, 48, 21 | 768, 132, 162 | 3.8, 0.48, 3.8 | 17.9, 22.9, 24.5 | 460, 611, 643 |
| 4ba3d35c | 22, 21, 0.1 | 46, 44, 7.4 | 215, 219, 16.5 | 0.62, 0.53, 0.05 | 22.9, 22.7, 27.2 | 611, 612, 1,106 |
| 93bd355b | 0.5, 0.1, 0.1 | 6.8, 5.8, 6.1 | 16.9, 12.2, 12.1 | 0.11, 0.03, 0.03 | 26.7, 26.6, 26.0 | 1,170, 1,188, 1,179 |
| 29168d15 | 0.1, 0.1 | 5.8, 6.6 | 12.6, 14.5 | 0.05, 0.06 | 26.3, 26.9 | 1,204, 1,155 |

The targets of 5 ms, 10 ms, 24 µs and 830 bytes are all missed. In the runs with steal, the slowest appends that the doors logged spent 103 to 546 ms in the commit, but for one that spent 144 ms in the door's queue.

**Whether the p99 has grown by 1 ms is not settled.** Three earlier quiet pairs had 13.5, 13.2 and 12.7 ms against the release's 11.8, 12.6 and 11.4. Of the two quiet pairs here, each commit won one.
Over all of them the medians are 13.2 and 12.2 ms. But one commit's quiet runs differ by more than that, and the CPU for an event is the same. A search of the changes up to e94dab29 for new timers, locks and syncs gave no suspect, and we did not read them whole.

## With an archive

This is `harborline-archive` with `--set warmup=4s --set duration=60s --set history.retention=1h`, so the lab reads nothing back during the load. Each run followed one of the first six above.

| Commit | Steal, % | p50, ms | p99, ms | In the first 10 s | In the last 10 s | The group's lag at p99, s | Archived, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 93bd355b | 28, 17, 6.5 | 121, 45, 18 | 565, 210, 67 | 423, 154, 33 | 413, 287, 69 | 21, 3.9, 0.38 | 0, 501, 497 |
| 4ba3d35c | 24, 17, 0.0 | 97, 47, 6.9 | 482, 198, 19.0 | 196, 129, 12.8 | 594, 212, 18.6 | 21, 1.5, 0.137 | 457, 685, 1,331 |

**Only one run had a quiet host, and the release had none, so these runs do not show the size of a gain.** In that run the p99 was 1.15 times that of `harborline` just before it, against a bound of 1.5, and the group was within 250 ms.
The backlog grew by 0.5% of what was sealed. But the p99 rose by 46% from the first 10 s to the last, against a bound of 25%. With steal the backlog grew by 98 and 49%, and the slowest appends spent 69 to 214 ms in the commit and 25 to 67 in the queue.

## Faults

`doors-fail` took 23 s, with faults of 4 s at 1, 9 and 17 s. `leader-dies` took 19 s, with faults of 5 s at 1 and 12 s. The faults thus weigh twice as much in the p99 as in the files.

| Scenario | Commit | Steal, % | p99, ms | Longest wait, s |
| --- | --- | --- | --- | --- |
| `doors-fail` | 93bd355b | 13, 0.0, 0.2 | 573, 32, 202 | 3.4, 0.41, 0.95 |
| | 29168d15 | 0.1, 0.2, 0.1 | 218, 108, 168 | 0.83, 0.59, **2.1** |
| `leader-dies` | 93bd355b | 3.0, 0.0, 0.2 | 229, 173, 178 | 0.55, 0.40, 0.42 |
| | 29168d15 | 0.0, 0.1, 0.1 | 166, 165, 170 | 0.40, 0.39, 0.38 |

`leader-dies` is as it was. **`doors-fail` was worse in both quiet pairs by its longest wait, and the wait of 2.1 s, with seed 7220, is not traced.** That run's worst p99 of a second was 506 ms, during the pause, where the release's was 543.
We kept only the slowest append that a door logged, and in every run that one had spent the whole fault in a gateway that was cut off or paused.

## Overload

`overload` took 30 s, and `surge` 38 s, with its 20 s of surge from second 3. That leaves 14 and 15 s after the peak, which is too short to time a recovery. **Time ran out after one run of the later commit.**

| Scenario | Commit | Steal, % | The peak, million events/s | Confirmed in the overload, million events/s | Longest wait, s | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| `overload` | 93bd355b | 0.3, 1.9 | 2.28, 2.00 | 1.61, 1.39, which is 70% of the peak in both | 29, 24 | 0, 0 |
| | 66d9a86b | 0.1 | 2.13 | 1.17, which is **55%** | 30 | 0 |
| `surge` | 93bd355b | 2.7, 0.0 | | 0.81, 0.94 | 35, 22 | 1, 0 |
| | 66d9a86b | 0.1 | | 0.82 | 31 | 0 |

**Both commits miss the bound of 80% in `overload`, and the later one by more.** An [earlier run](figures-after-the-work-on-storms.md#every-storm-with-tls) of 0.7.0 had 61%, so one run neither shows a regression nor rules it out. In `surge` it lies between the release's two.
In all six runs the rate fell by half or more for some seconds, and the slowest appends spent 0.4 to 1.7 s in the commit and 0.1 to 1.8 s in the queue. That fits [the limit of the shared disk](disk-limit.md), but we did not measure the disk.
