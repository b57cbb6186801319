# The soak

`soak.toml` is thirty minutes of random faults at 200,000 events/s, checked and trimmed as it goes. It bounds how much a node may grow.

## On one machine it did not fit

With every process on one 8-core VM, the VM was overloaded (a load of 46), trimming and merging fell behind, and 24 GB of disk were full after four minutes. So it
was run at two lower rates, for the whole 30 minutes and 380 faults. Neither broke a promise, lost a healthy lease or left an event unconfirmed.

| Events/s | Events checked | Most on disk | Largest growth of a node: memory | Goroutines | Open files |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 55 million | 5,040 MiB | 57 MiB | 2 | 10 |
| 80,000 | 148 million | 8,017 MiB | 220 MiB, which misses the bound of 200 | 9 | 7 |

At 80,000/s every server grew by 145 to 220 MiB, and no heap profile was taken.

## Checking and trimming across machines

One checker for all five servers would take in about 230 MB/s, which is all that one of our VMs can. So each server's host checks its own server over loopback, for a
third of a core. A trim must wait for all five, and hosts have no channel to each other. They write their progress to a stream in the cluster under test, and
one host reads those and trims. A cluster that garbled these streams could not hide a loss by it: a trim that comes too early is a violation on the server that was behind.

Across machines, every host waits out a fixed drain of 30 s, and the second look at the nodes used to come after it. An idle node gives memory back, so it now comes before.

## What grew

A first run at the full rate was stopped after 14 minutes, unjudged, since its metrics and heap profiles showed enough to miss the bound. Nothing leaked. But several things
kept the most that they had ever needed, and the warm-up has no backlog.

| What | Size | Now |
| --- | --- | --- |
| The leader kept each spread bundle for 2 to 4 s, in case a follower asked for it. So a follower that came to lead grew | 70 MB of live heap, about 150 MiB resident | Dropped once every member has the entry |
| The tail kept a second spare window after one burst | 72 MiB | Freed after 16 windows that did not need it |
| The log kept the buffer of its largest write | 24 MB of live heap | Freed after 1,000 small writes |
| The fault injector read all that a truncation cut off into memory, for its undo log | Over 200 MB at a time | Copied in pieces |
| A gateway kept 64 answered bundles, each as large as it had ever been | About 37 of its 65 MB of live heap | In a `sync.Pool`, which [did not help](#it-failed-and-why) |

The last was found during the run below, which therefore lacks its fix. These are likely to be the growth at 80,000/s too, but that run was not repeated.

## The full run

At `118eb90`, with the file unchanged. Each server had a 4-core VM, both gateways one of 8 cores, and the whole fleet another. The VMs' traffic goes through tunnels,
and their processors vary by up to a factor of 2. It was the first run taken to its end, and it passed.

```sh
driftlab host scenarios/soak.toml --self "$(hostname)" --start "$START" --servers s1,s2,s3,s4,s5 --gateways g,g --fleet w --dir data --record record
driftlab merge scenarios/soak.toml records/*
```

| Figure | Measured | Bound |
| --- | --- | --- |
| Confirmed | 200,014 a second, with none unconfirmed | |
| Checked on each server, and trimmed | 369,020,369 and 367,855,475 | |
| Faults, elections | 380 and 86 | |
| Violations, healthy leases lost | 0 and 0 | 0 |
| Growth in memory | Servers 22 to 50 MiB; gateways 58 and 97 MiB | 200 MiB |
| Growth in goroutines, and open files | 4 and 16 | 60 and 40 |
| Most on one server's disk | 3,422 MiB | 10,240 MiB |
| Wait: p50, p99, longest | 13.7 ms, 7.4 s, 19.8 s | |
| Longest gap, longest takeover | 3.1 s and 19.8 s | |

Growth compares two moments, so we also read the memory every 10 s. In the last three stretches of five minutes, with no more restarts, the servers' medians were
554 to 626, 558 to 592 and 553 to 636 MiB. One gateway's were 165, 138 and 136 MiB, and its peak was 164 MiB above its start.

A run of six minutes at `54707ac`, which has the gateway's fix, also passed, with 81 million events checked. One gateway still grew by 96 MiB. That run had faults
up to its end, so it does not show whether the fix helps.

## Again, with the faults whole

A review found that the run above had weaker faults than intended: background files had begun to use `sync_file_range`, which `slow_disk` and `fail_sync` did not strike.
That was mended in 7f0325a. A run at 767a59a was stopped after 19 minutes for that reason, unjudged.

At aa71759, on the same VMs, the soak passed: 200,014 events a second, 369,020,369 checked, 86 elections, no violation and no healthy lease lost. The longest gap was 3.2 s,
and the longest takeover 19.0 s. Servers grew by 28 to 144 MiB and gateways by 86 and 140, which is more than before. So the gateway's fix did not help this figure. We did not find out
whether huge pages, which round memory up, or a late backlog account for the rest.

## It failed, and why

At a51066c the soak missed its bound: two servers grew by 249 and 237 MiB, and a gateway by 187. The servers were still gaining 1 MiB a second in the calm last minute.
No heap profile was taken, and we suspected what was new: the copies that a follower gathers, eight stripes' buffers, four spare arenas. None of those was it.

A seven-minute cut of the file, with the runtime's figures every 10 s and a heap profile every 30, showed four things.

| Seen | Cause | Fix |
| --- | --- | --- |
| Resident memory less all that Go knew of rose by 1 MiB a second, even after the load had ended | We had asked for huge pages on the Go heap. The runtime gives memory back in small pages, and the kernel's `khugepaged` fills each 2 MiB up again. It had done so 330 times on each server, and once on the fleet's host | Huge pages only outside the heap. The tail's hash tables moved there |
| A former leader kept 28 MB of Raft's entries for good | The array of outgoing messages is reused, and its far end still pointed at the largest burst | It is cleared |
| A leader with a member away held each entry twice | Raft copies what is proposed, and the note of a spread bundle kept the original | The note takes Raft's copy |
| A gateway kept 36 MB of answered bundles | The `sync.Pool` above is emptied by collections, and a door makes so little garbage that minutes pass between two | A stack, of which half of what a second did not use is dropped |

The first also explains why the run at aa71759 had grown more than the one before it. Huge pages on the heap had been measured only together with another change. Alone, in runs of 12 s in turn:

| p99, ms | With | Without |
| --- | --- | --- |
| `triple` | 3.9, 3.7 | 4.2, 3.8 |
| `harborline` | 40, 26, 26 | 28, 27, 27 |

The full soak at 09c54ed then passed, with servers growing by 22 to 60 MiB and gateways by 29 at most. [The figures of version 1](measurements/figures-of-version-1.md#failures) have a later run.

The failed run also reported a takeover of 31.8 s. That was the checker's mistake: the lease had been granted after a pause and was ended by a revocation, which it blamed on the pause.
Such a lease no longer counts, and an independent review found the checker otherwise as strict. The run at 09c54ed had 19.7 s.

## Open

- Faults end nodes in the first half, so the oldest process had run for 19 minutes. A leak of a few MiB a minute could hide under the bound.
- A backlog takes a server up to 1,213 MiB, and it comes back down within about a minute. A run that ended just after a fault would miss the bound.
- The bound on the disk is for each host. It is easier with one server on a host than with five.
- Three wiped servers caught up in 6.5, 6.7 and 17.7 s. The fourth was stopped by another fault after 21 s, before it was seen to have caught up.
- The longest takeover, about 20 s in each run, was not looked into.
- A kernel with huge pages set to `always` refills any Go program's heap in the same way, up to the most that it ever had.
