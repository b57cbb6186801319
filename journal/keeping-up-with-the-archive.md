# Keeping up with the archive

## The problem

At full size, `harborline-steady` with an archive had 4.6 GB on each server after 120 s, and its group was 49 s behind. That run had windows of 60 MB and `archive_after` at 10 s,
so a group of 16 windows, with 3.5 million events, was due every 7 s. [One run alone](a-year-of-objects.md#what-each-change-gains) had been archived at 4.3 times that rate.

## Where the time went

We ran it again for 70 s on 32 cores, counted each server's runs by level, and took profiles. **The windows were waiting for their merge, and nothing waited for the bucket.**
No more than one merged run waited for its upload under load. A server's requests to the mock and its checks of objects took under a tenth of a core.

| One run each | Data on the one disk | Data in memory |
| --- | --- | --- |
| Groups merged in the 80 s of load, of 11 | 3 | 7 |
| Windows that waited at the end | 122 | 85 |
| The disk was busy for | 80% of the time, with 440 MB/s | |
| Idle cores, of 32 | 6.5 | 8 |
| The two followers' CPU in merging and checking, in 70 s | 34 and 25 s | 40 and 46 s |

Three things added up.

- **A node had one thread for all merges of a level.** The leader is spared, so each follower merged half of the groups, and copied and checked the others.
- **That thread also waited for its own writes, and then rested** three times as long as each had taken. The three servers' logs shared that disk, which is the lab's doing. It accounts for the step from 7 groups to 3, and not for that from 11 to 7.
- **It never hurried.** Upkeep counted as late only once 272 windows waited, or 5.8 GB here. That bound is meant for a set in which 240 may wait.

## The roofline

An event arrives every 2 µs. These are µs for an event, from a profile at a fifth of the load. On the full machine, whose cores are hardware threads, they were about a quarter more.

| Step | µs | A follower's part, with one thread |
| --- | --- | --- |
| Reading and ordering the parts | 0.75 | 0.38 |
| zstd | 1.2 | 0.6 |
| Copying a peer's merge | 0.1 | 0.05 |
| Checking the merged run | 0.57 | 0.57 |
| In all | | 1.6, and 2.0 on the full machine |

So the one thread was full before it had waited for any write, for its turn or for the next round. The same holds for a merge of 256 windows, which would take one thread 750 to 950 s, and is due every 590.
A server has eight cores, of which the appends need under three. The work can be spread, and is not too much.

## What was changed

No protocol, format or rule of deletion changed.

| Change | What it is for |
| --- | --- |
| A merge of over 64 MiB compresses on other goroutines, as a late sort does | The merging thread keeps 0.75 of its 1.95 µs |
| Upkeep is late once three groups of windows that are due for the archive wait | The rests end before gigabytes have piled up |
| While upkeep is late, a node takes two groups at once | A copy no longer waits behind the node's own merge |

We left out a third and a fourth group at once, which would take most of a server's threads from the appends. Letting the leader merge too would have given only half as much again.

## Wrong guesses

- The mock, the upload and the three read-backs were the suspects. `BenchmarkArchiving` begins with a merged run, so it had never timed the slowest step.
- A run at a twenty-fifth or a fifth of the load kept up, which seemed to point to the bucket's fixed speeds. It only had a twenty-fifth or a fifth of the work for that thread.

## Measured

These are single runs on 32 cores. They were not taken by turns, and the three changes were not timed apart. In each, 1.43 groups were due every 10 s.

| | Steal | Groups merged in 10 s | Windows that waited at the end | The appends' p99, first and last | The group's lag at p99 |
| --- | --- | --- | --- | --- | --- |
| Before, in memory, 70 s | 0.2% | 1.2 | 85, rising | No report | |
| After, in memory, 60 s | 3.6% | 1.25 | 73, after 69, 76 and 66 | 24 and 49 ms | 0.29 s |
| Before, on the disk, 70 s | 1% | 0.6 | 122, rising | No report | |
| After, on the disk, 120 s with a retention of 100 s | 3.8%, and over 20% at first | 1.1 | 158, rising | 555 and 1,737 ms | 74 s |

**No target is shown to be met.** On the disk the rate nearly doubled, and is still a quarter short. That run had 4.5 idle cores, since with a retention the lab reads every event back from each server meanwhile.
In memory the count stayed near the 71 windows at which upkeep now hurries, but a minute is too short to tell that from the slow rise before.

**The group is not explained.** It fell 12 s behind while the host took a fifth of the cores, and then lost 0.5 s each second. It still lost 0.4 in the last sixth, in which the lab reads nothing back, so the read-back alone is not the cause.
With nothing to make up, and with data in memory, it kept up.

That run also ended with a violation, whose text we did not keep. With the same times on five overloaded cores, the only violation was that the age rule had passed the lab's own read-back. That is the likely one, but it is not shown.
[A later run](measurements/release-7.md) with the same settings kept every promise. [A reproduction](three-unexplained-runs.md) has since pointed to the group, which had not finished when the lab ended it.

## What bounds the other targets

| Target | Now | What stands in the way |
| --- | --- | --- |
| Archiving at 4 times the rate of arrival | 105, 128 and 123 MB/s for a run of 1 GiB on 32 quiet cores, or 2.9 to 3.6 times. One of 4 GiB had 4.3 | Three transfers follow each other. The upload took 3.8 s where the mock's speeds allow 0.9, and the two read-backs 2.0 and 2.2 s where they allow 1.4. Reading one object back while the next is uploaded would halve that, and was not built |
| A p99 of 50 ms for short reads | 230 ms in one run of `short-reads` with 0.3% steal, with a p50 of 2.9 ms. The group caught up at 1.6 million events/s | The figure is of the whole run, and so includes the server's death, which the report does not tell from the rebuild |
| Steps of under 5 ms in apply | [A drain](long-steps.md#the-ends-of-a-drained-set) took under 0.7 ms in seven runs of nine, and 4.7 and 5.8 in the others | The two slow runs were not profiled |
| A p99 within 1.2 times the new cluster's, at a year | [Met over whole runs, and not in their last sixth](a-year-of-objects.md#measured), in runs of 40 s | No run of the whole 90 s has ended at full size. One at 5,000 events/s kept every promise, with 2,716 lookups checked. It had 48% steal, so its waits show nothing, and the wiped server was not whole by its end |
| An old stream's first event in 0.3 s | 0.16 s from a number, and 0.31 s from a time | [Its probes follow each other](fetching-ahead.md#measured) |
| Erasing at 30 days in one day | 13 h, or 2 days if the store gives no checksums. Both are extrapolated | [Each patch is then read back twice](erasing-by-patches.md#the-roofline) |
