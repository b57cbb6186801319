# Release 0.8.0 in turn with 0.7.0

Release 0.7.0 is 93bd355b. Each commit ran with its own driftlab and TLS, on an otherwise idle VM with 32 cores (AMD EPYC) and one disk. Each pair of runs had a new seed, and 0.7.0 went first.
No run broke a promise, left an event unconfirmed or lost a healthy lease. Cells list every run, in order. **Every scenario was shortened,** but for the [later runs](#after-the-fixes-at-the-limits) at the end.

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

## After the fixes at the limits

These runs came later, on VMs of 32 cores with TLS, and at the scenarios' full length but for `harborline`. 6cea6f81 has [the excuses](../excuses.md) and the trial of a longer route. 8e52d54a also has a busy door say that its queue comes from load.
No run broke a promise or lost a healthy lease. One left two events unconfirmed, as told below.

### What the fixes cost

This is `harborline` with `--set duration=20s`, in turn with 742ac617, which has none of those fixes. The seeds were 7381 to 7383.

| Commit | Steal, % | p50, ms | p99, ms | The nodes' µs for an event | All leases held after, s |
| --- | --- | --- | --- | --- | --- |
| 742ac617 | 0.1, 15.8, 3.5 | 7.6, 25.0, 9.7 | 61, 110, 22 | 27.6, 23.6, 25.8 | 11.1, 16.9, 14.4 |
| 8e52d54a | 13.0, 2.6, 1.3 | 20.4, 9.9, 8.8 | 88, 27, 26 | 24.6, 26.1, 26.5 | 10.0, 14.9, 11.8 |

**No cost shows, but the host was too busy to show a small one.** Ordered by steal, the p50 and the CPU of both commits lie on one curve. The only quiet run was the VM's first, which is often slow. So the manual keeps the earlier figures.

### `thousand-nodes`

| Seed | Commit | Steal, % | Healthy waits at p99, s | The longest, s | The longest takeover, s |
| --- | --- | --- | --- | --- | --- |
| 7321 | 6cea6f81 | 0.8 | 0.59 | 2.1 | 11.6 |
| 7322 | | 0.9 | 0.46 | 1.5 | 11.6 |
| 7323 | | 0.6 | 0.61 | 4.4 | 11.6 |
| 7324 | | 0.3 | 0.62 | 2.6 | 11.5 |
| 7325 | | 0.8 | 1.0 | 3.2 | 11.8 |
| 7326 | | 0.6 | 1.3 | 6.9 | **13.2** |
| 7327 | 8e52d54a | 0.7 | 2.1 | 6.1 | 11.7 |
| 7328 | | 0.3 | 1.1 | 4.5 | 11.7 |
| 7329 | | 0.5 | 1.6 | 5.5 | 11.9 |
| 7330 | | 0.5 | 0.69 | 3.6 | **14.8** |

No healthy worker was suspended in any of the ten. The later commit's waits are longer on the whole, but they had begun to grow before it, and the two did not run in turn.

**The long waits come while the pool rebalances.** Apart from takeovers, each second's p99 passes 1 s only in seconds 46 to 49, after 2,000 killed workers start again, and in 58 and 59, when the leader has died amid the moves that follow.
In the three runs whose logs we read, no append waited over 1.8 s inside a gateway, and the slowest spent nearly all of that in the commit. The kernel dropped 5,000 to 32,000 datagrams at full sockets, and up to 1,150 threads were ready to run.
So most of a wait of 4 to 6 s passes before a door takes the append or after it answers. A lost datagram and a slow retry would fit, but we have no client's trace.

**Seed 7327 left two events unconfirmed, since the lab stopped too early.** Its record has 34 shards that were recalled in seconds 57.9 to 60.2, and had no new holder at 64.3. The machines still counted exactly 2 million leases, since a lease counts until its release is answered.
The lab took that for the end of the drain, and killed the fleet. The events that fell due after those recalls were never sent. The lab's rule is not fixed, and we did not find why those releases took over 4 s.

### `zone-returns`

| Seed | Commit | The servers' files | Steal, % | Healthy waits at p99, s | The longest, s | The longest takeover, s | The feed's lag at p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7315 | 8e52d54a | One disk with 80 GB free | 0.9 | 6.2 | 15.4 | 15.5 | 26 |
| 7316 | 8e52d54a | The same | 0.1 | 1.4 | 3.1 | 11.8 | 10 |
| 7311 | 6cea6f81 | One disk with 24 GB free | 1.1 | 7.3 | 15.4 | 14.2 | 17 |
| 7312 | 6cea6f81 | In memory | 0.7 | 0.62 | 2.1 | 13.5 | 13 |
| 7313 | 8e52d54a | In memory | 5.9 | 0.35 | 1.7 | 13.3 | 16 |
| 7314 | 8e52d54a | In memory | 0.8 | 0.32 | 1.8 | 13.1 | 14 |

The waits have three causes.

- **The return fills the cores.** In run 7312 they went from 22% idle to 2% for two seconds, and the rate fell by half for one. That is its wait of 2.1 s.
- **Commits are then slow if the five servers share a disk.** In run 7315 the rate stayed below what was offered for 12 s from the return, and the backlog took 10 s more. The slowest appends spent 1.2 s in the commit and 12 ms in the door's queue. In 7316 that was 0.9 s. We did not sample that VM's disk, so the runs in memory are the evidence that it is the cause.
- **The scenario needs 25 GiB.** Run 7311 got over the return with a p99 under 1 s, and its waits began 20 s later, when its files had taken all of the disk. That run says nothing about the return.

Six workers were suspended for up to 0.5 s in run 7315, and two for 0.4 s in 7311. The feed misses its bound in memory too.

### The other scenarios

`overload` and `doors-fail` ran in turn with 93bd355b, each commit with its own nodes and clients.

| `overload`, seeds 7351 to 7353 | Steal, % | The peak, million events/s | Confirmed in the overload, % of that | Calm after, s | Longest wait, s |
| --- | --- | --- | --- | --- | --- |
| 93bd355b | 0.4, 0.0, 0.0 | 2.31, 2.04, 2.18 | 41, 95, 58 | 28, 25, 37 | 27, 23, 36 |
| 6cea6f81 | 0.3, 0.1, 0.1 | 2.06, 2.47, 2.41 | 92, 86, 60 | 27, 31, 32 | 26, 30, 32 |

**The earlier 55% against 70% was within the spread.** In every run the rate falls to about a million a second, some time between seconds 6 and 22, and the figure depends on whether that is within the five seconds that count.
The nodes' CPU for an event was 8.6, 8.6 and 8.1 µs, against the release's 9.3, 7.6 and 7.1.

| `doors-fail`, seeds 7220, 7372 and 7373 | Steal, % | p50, ms | p99, ms | Longest wait, s | The generator's lag at p99, ms | The fleet's µs for an event |
| --- | --- | --- | --- | --- | --- | --- |
| 93bd355b | 1.1, 0.3, 4.4 | 6.1, 5.5, 7.6 | 61, 142, 85 | 0.66, 2.3, 0.79 | 14, 31, 29 | 17.0, 17.1, 17.6 |
| 8e52d54a | 0.1, 0.1, 2.8 | 5.8, 5.0, 7.8 | **99, 203, 421** | 0.96, 2.1, 2.3 | 34, 81, 138 | 18.2, 17.8, 18.8 |

**The p99 is worse than the release's in all three pairs, though the later commit had less steal.** The worst p99 of each fault's first second is much the same. But in two runs it stayed high for seconds afterwards, where the release's fell at once.
The workers took 4 to 7% more CPU, and the generator, which shares their processes, lagged at least twice as much. So we suspect the client, but have no profile.
The wait of over 2 s is not new, since the release had one too. Seed 7220 did not repeat it at full length. We unpacked a record on that VM, on one core, during the release's second run.

| Scenario | Commit | Steal, % | Result |
| --- | --- | --- | --- |
| `paused-holders` | 8e52d54a | 0.8 | Every bound is met. The longest takeover is 11.3 s, and healthy workers wait 33 ms at most |
| `bad-clocks` | 8e52d54a | 0.2 | The same, with 11.3 s and 24 ms |
| `recalls-beside-full-disks`, three at once | 6cea6f81 | 0.2 | Every bound is met, and no worker is suspended |
