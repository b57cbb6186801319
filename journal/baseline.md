# The baseline

The baseline is commit `66848f542a81432688a4cbda96af4ebd57f478f7`. It does the main job, `harborline-shared`, with the history
checker on, and later commits are timed against it. [speed](measurements/speed.md) tells of the tuning.

The round of work toward 0.7.0 has a baseline of its own: commit `daddc1d4`, which is release 0.6.0 and cluster version 6.
[cost-of-version-6](measurements/cost-of-version-6.md) has its figures.

## The first figures

These are of the first working code, and not necessarily of the tagged commit itself.

| Machine | Run | Result |
| --- | --- | --- |
| Crowded with other work | The full 40 s, at the earlier commit a1bb7ea | No violation. 452,005 events/s confirmed, p50 348 ms, p99 23 s |
| Quiet | 10 s runs | p50 5.6 to 6.5 ms, p99 17 to 19 ms |
| On a noisy host | One run | p99 2,154 ms |

## Beside commit 101b173

The two took turns on a separate 32-vCPU VM (AMD EPYC, ext4) that ran nothing else. Three servers and the fleet shared it, with
20 connections and 500,000 events/s. Each commit built its own lab:

```sh
go build -o bin/ ./cmd/driftlab
bin/driftlab run scenarios/harborline-shared.toml --set duration=20s --set seed=7101
```

These are all the runs, in order. Host wait is the time that the vCPUs, summed, waited for the VM's host in a run of
about 44 s. Other times are in ms.

| Commit | Seed | Host wait, s | p50 | p99 | p99.9 | Max | Tail p99 | History p99 | Generator lag p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 7101 | 198 | 13.6 | 38.9 | 57.5 | 71.5 | 3,514 | 5,620 | 6.0 |
| 101b173 | 7101 | 167 | 9.1 | 29.0 | 39.8 | 51.9 | 36 | 28 | 3.9 |
| baseline | 7102 | 126 | 10.2 | 50.0 | 77.8 | 95.8 | 52 | 42 | 4.5 |
| 101b173 | 7102 | 47 | 5.7 | 15.8 | 21.8 | 28.8 | 23 | 27 | 2.6 |
| baseline | 7103 | 62 | 8.8 | 28.5 | 35.5 | 50.7 | 35 | 169 | 3.8 |
| 101b173 | 7103 | 9 | 4.2 | 12.4 | 17.0 | 27.1 | 29 | 12 | 2.3 |

| Commit | Seed | Leader, cores | All servers | Fleet | Largest RSS, MiB | Bytes an event | Sync, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 7101 | 3.1 | 10.6 | 9.9 | 1,176 | 89 | 0.14 |
| 101b173 | 7101 | 4.4 | 11.5 | 6.1 | 1,034 | 89 | 0.15 |
| baseline | 7102 | 4.0 | 10.9 | 10.9 | 1,030 | 89 | 0.19 |
| 101b173 | 7102 | 4.9 | 12.4 | 6.2 | 949 | 89 | 0.13 |
| baseline | 7103 | 4.2 | 11.3 | 11.5 | 933 | 89 | 0.15 |
| 101b173 | 7103 | 4.4 | 12.3 | 5.9 | 959 | 89 | 0.18 |

Every run confirmed every event, with no violation, election or healthy lease lost. Every run also missed three of the scenario's
bounds: p99 of 5 ms, p99.9 of 15 ms, and 3 cores for the leader.

## What the ratio is worth

The median p99 fell 2.5 times, from 38.9 to 15.8 ms, and the worst 1.7 times. Not all of that is the product's:

- **The host grew quieter,** and the later commit had the quieter run of each pair. Between runs with a like host wait the gain is
  1.3 times (198 and 167 s) and 1.8 times (62 and 47 s). The two ranges overlap. The first runs on a quiet machine, above,
  were faster than any of the baseline's here.
- **The load generator became cheaper.** The fleet, which is the generator and the client library, fell from 10.9 cores to 6.1,
  and the generator's lag counts in every wait. These runs cannot tell the lab's share from the product's.
- **The servers use no less CPU:** 12.3 cores against 10.9 at the median.

## Beside commit aa71759

The same method and kind of VM, with seeds 8501 to 8503. Every run confirmed every event, with no violation or election, and missed the bounds on p99 and the leader's cores.

| Commit | Host wait, s | p50 | p99 | p99.9 | Tail p99 | History p99 | Generator lag p99 | Leader, cores | All servers | Fleet |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 51 | 6.5 | 26.9 | 40.4 | 1,356 | 18.7 | 3.8 | 4.8 | 12.1 | 10.8 |
| aa71759 | 10 | 3.3 | 7.3 | 10.0 | 11.1 | 5.0 | 1.4 | 4.4 | 11.5 | 5.5 |
| baseline | 44 | 5.7 | 15.7 | 20.8 | 60 | 16.4 | 3.1 | 3.7 | 11.7 | 11.1 |
| aa71759 | 4 | 3.1 | 6.1 | 9.3 | 9.1 | 4.8 | 1.4 | 4.7 | 11.5 | 5.5 |
| baseline | 16 | 4.8 | 18.2 | 27.3 | 20 | 13.2 | 2.8 | 4.1 | 12.1 | 11.0 |
| aa71759 | 23 | 3.3 | 9.2 | 13.0 | 11.2 | 6.5 | 1.5 | 4.4 | 11.6 | 5.5 |

Three earlier pairs, with 767a59a, had p99s of 19.3, 20.1 and 34.8 ms against 9.6, 13.3 and 8.6.

## Beside commits 09c54ed and 23dafd4

The same method. The first six runs were on a separate VM whose host was so short of CPU that four of them say little, except that the baseline then lost 24,550 healthy leases and the later commit none.
The last six were on the VM of the main figures. No run broke a promise.

| Commit | Seed | Host wait, s | p50 | p99 | p99.9 | Leader, cores | All servers | Fleet |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 1301 | 121 | 9.1 | 23 | 32 | 4.0 | 11.1 | 10.5 |
| 09c54ed | 1301 | 42 | 3.7 | 8.5 | 14 | 2.4 | 10.9 | 5.1 |
| baseline | 1302 | 1,206 | 2,851 | 25,035 | 25,887 | 1.9 | 5.7 | 6.8 |
| 09c54ed | 1302 | 650 | 263 | 5,243 | 5,767 | 2.2 | 8.5 | 5.2 |
| baseline | 1303 | 773 | 333 | 9,929 | 11,076 | 2.7 | 7.4 | 9.0 |
| 09c54ed | 1303 | 548 | 67 | 688 | 1,184 | 2.5 | 9.6 | 5.7 |
| baseline | 1411 | 36 | 6.3 | 23.9 | 38.5 | 4.6 | 11.6 | 11.2 |
| 23dafd4 | 1411 | 73 | 5.4 | 12.2 | 17.2 | 2.4 | 11.4 | 6.0 |
| baseline | 1412 | 39 | 6.6 | 22.2 | 30.4 | 4.2 | 11.7 | 11.2 |
| 23dafd4 | 1412 | 26 | 3.5 | 8.0 | 10.8 | 2.5 | 11.8 | 5.6 |
| baseline | 1413 | 10 | 5.2 | 16.6 | 23.4 | 3.9 | 12.1 | 11.1 |
| 23dafd4 | 1413 | 4 | 3.0 | 6.0 | 8.4 | 2.6 | 11.6 | 5.3 |
