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
