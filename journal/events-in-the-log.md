# One sync in series on the servers' own set

## Problem

Storage sets made the main job 1.8 times slower on three servers. A trace of one append in 32, through 17 stages, put the loss in two of them:
the door's rest of up to 3 ms (1.6 ms of the median wait), and storing the bundle before its heads were ordered (1.1 ms). Small bundles avoided both by
travelling in the Raft log, but their bytes then stayed in the replicated state until they were sealed. That was bounded at 128 MiB, and went into every snapshot. Sending 1.5 million
events a second that way gave a p99 of 2 to 15 s. [riding-under-load](replaced/riding-under-load.md) had rejected it for that reason.

## Options

| Option | For | Against |
| --- | --- | --- |
| The door sends the bytes to every server, and the heads to the leader at the same time. A follower acknowledges once it has synced both | The leader sends only heads | Two files and two syncs for each round. A log can hold heads whose bytes no server has, so a new leader needs a protocol to void them, and renewals wait behind that. An unsafe prototype, which skipped all this, had a p50 of 3.8 ms and a p99 of 9.7, against 3.4 and 8.3 for the log |
| The bytes travel in the log, and apply copies them to the bundle log | Storage stays as it is | Every byte is written three times. A snapshot must wait for the bundle log's sync, and a follower that takes a snapshot must first save the bytes of entries that it has not applied |
| The bytes stay in the state, with a higher bound | No new code | Up to 2 GB on the Go heap and in snapshots |
| **The bytes travel in the log and stay there. A verdict names the entry** | One write and one sync. An acknowledgement means what it means in Raft | The leader sends every byte to every follower, and a follower that was away has more log to copy |

We built the last. The other side, in which the door stores large bundles first, is commit 436303d with its threshold of 32 KiB. Other sets still work that way.

## How it works

A verdict on a logged bundle has a name and a checksum like any other, and the name holds the entry's index. A storage node reads such a bundle from the Raft log.
A node that lacks it, because it started from a snapshot, fetches it from a peer into its bundle log, by the code that was already there.

The log is never cut past the first entry whose events are not sealed. Snapshots are taken as before, and only the cutting waits. Version 1 made the snapshot itself wait for a run.
That rule also keeps a lagging follower safe: it is offered a snapshot only when its log ends before the leader's begins, so all that it drops is sealed.
That turned out to be false for a leader that itself began from a snapshot: see [the bug](bugs/crash-while-growing-loses-events-with-no-bad-disk.md).

`models/logged.pml` checks that each committed entry is sealed or is in a majority of logs. Writing it showed one hole. A follower begins to fetch a snapshot, then gets entries from
another leader and helps to commit them, and then the snapshot replaces its log. It now discards a snapshot if its log has changed since the fetch began.

Damage behind the snapshot used to be dropped. It is now repaired if the events are still needed. It does not keep the server from voting, since a lone server could otherwise never run `accept-loss`.

## Spacing

The rest between bundles, the smoothed round trip and the limit of three bundles in a round trip are gone: five constants became two. Bundles are 500 µs apart. Once more than four are unanswered,
the spacing grows with their number, so with the square root of the round trip. That needs no clock to measure a trip, and bundles still grow under overload.

## What each change gained

One 32-vCPU VM, `harborline-shared` with TLS. A scratch build changed variants every second, so each group of rows shares its noise. Each row is about 7 s of load.

| Variant | p50, ms | p99, ms | Nodes' CPU, µs an event |
| --- | --- | --- | --- |
| New spacing, every bundle stored first (the host took 0.5 cores) | 6.20 | 13.3 | 27.2 |
| **New spacing, every bundle in the log** | 3.94 | 9.0 | 25.6 |
| The same, 300 µs apart | 4.03 | 9.9 | 26.8 |
| The same, 1 ms apart | 4.08 | 9.9 | 24.2 |
| In the log, in another run (0.2 cores) | 3.38 | 7.0 | 28.6 |
| With sorting and checking at idle priority | 3.25 | 6.5 | 26.9 |
| With no helpers for sorting | 3.37 | 6.9 | 26.9 |
| With 8 threads in a server, not 32 | 3.13 | 6.4 | 26.8 |
| With no timer for the last bundle | 3.38 | 7.2 | 28.2 |
| With the door's reader never packing a bundle itself | 3.41 | 8.1 | 27.9 |

In `triple`, in separate runs of 20 s, the p50 was 9.1 ms stored first and 5.0 in the log. Its tail is in [snapshots-from-followers](snapshots-from-followers.md).

We left idle priority out, since a starved thread holds up the collector's pauses and so the whole server. We left the number of threads alone, since 8 would cap a server that has a large machine to itself.

## What went wrong

- **Erasures stalled for up to ten minutes.** The audit found it. An erasure cuts the log through its seal, and the newest events before that entry were now unsealed and held the log. The seal now cuts set 0 once more.
- **That was only half of the cause.** A node keeps its last sealed window for readers, and that held the log too. It now lets go until the log is erased. We had landed the first fix on reasoning, and three tests still failed.
- **A late bundle could put an erased event back in the log.** The search found one run (seed 20900289) in which a door was cut off until just before an erasure. We infer that it then sent its unanswered bundles again.
  Small bundles always had that gap, and now all of set 0's did. A door marks each with the latest erasure that it knew of, and from an erasure's second cut on the leader turns back older ones without logging them.
- A test of lost trims removed the bundle logs to lose some events, and on set 0 those now come back from the Raft log. The test runs on storage nodes instead, and a second one covers set 0.

## Against the release

3835a9c and 73ac856 ran in turn on one 32-vCPU VM, with TLS, for 20 s each. The host took 0.05 to 1 core on average, and more from the new build in every pair. Other changes between the two commits are included.

| Measure | Release | Now | Median of the pairs | Worst pair | Target |
| --- | --- | --- | --- | --- | --- |
| `harborline-shared`, p50, ms | 7.58, 6.03, 6.80 | 3.66, 3.66, 3.49 | 1.9 times better | 1.6 | 2: missed |
| Its p99 | 15.3, 12.5, 13.0 | 8.7, 9.0, 13.2 | 1.4 | 1.0 | 2: missed |
| Its CPU, µs an event | 21.2, 24.6, 20.8 | 22.9, 25.7, 23.7 | 1.08 times as much | 1.14 | 1.2: met |
| `triple`, p99 | 129, 72, 106 | 27.8, 14.5, 16.0 | 5.0 | 4.6 | 3: met |
| `harborline`, p99, at 0b2806b | 1,815, 764, 907 | 705, 750, 928 | 1.0 | 1.0 | 2: missed |

The worst `harborline-shared` run had one gap of 75 ms, whose cause we did not find. In `harborline` the machine is full, and the lab's own generator is 220 ms late at p99.

In a trace, the median append spent 0.7 ms in the generator, 0.4 on its way to the door, 0.4 in its bundle, 1.7 in Raft and the sync, and 0.7 in apply and the way back. A sync took 0.45 ms.
Appends that met no background work had a p99 of 5.7 ms, so that is about what removing all of it could reach. The collector and a sort's unpacking had most of the rest.
Answering followers only every 2 or 4 ms gave a p99 of 10.3 and 8.7 against 10.2, with no less CPU. That is within the noise, so we left it out.
