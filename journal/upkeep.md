# Upkeep that costs what it touches

## The problem

At 500,000 events/s, any steady trimming starved merging. Runs went from 254 to 473 in ten minutes, with 3 merges where 16 were due, and the status said healthy.
A retention rule did not reach a full set in five minutes, and erasing one busy stream took 595 s. There were five causes.

- One loop did an erasure, one merge and then reclaiming, for one set after another, and rested four times as long as it had worked.
- After any trim, reclaiming read every run's index.
- A sweep read every run older than the lowest age limit, sent a trim for each run of a stream, and waited for a round of Raft after each 2,048.
- Sets were swept one after another, and a new rule waited for the sweep and its rest.
- A rewrite unpacked and compressed every block.

## The roofline

These are estimates for 500,000 events/s of 200 bytes in 2 million streams. A window has 1.15 million events and lasts 2.3 s. A week is 263,000 windows, in about 1,500 runs:
1,000 merged twice, and 240 at each lower level. Their indexes have some 40, 20 and 6 MB, so 46 GB in all. Walking an index takes about 5 ns a byte, and compressing an event again 1.3 µs.

| Work | The least that it must do | In 3835a9c |
| --- | --- | --- |
| Merging | Each event twice, once in a set: 1.3 cores for the set, so a third of that on each node, and never idle for long | A fifth of one core, less all the time that reclaiming took |
| Reclaiming after a small trim | Nothing | 46 GB, or 4 minutes |
| Reclaiming under an age rule | Each run's index once, as it expires | The same, and 46 GB in each round |
| A sweep by age | The runs that have expired since the last, and one trim for each stream | Every run past the lowest limit that still has events, and one trim for each run of each stream |
| A sweep by size | The entries of the streams that have grown | 46 GB, in each sweep |
| Erasing a stream | One page of each run's index, and a copy of each run that has it | 46 GB, and 1.3 µs for every event of those runs |

So merging alone needs more than the old loop could ever give it, and anything that reads all indexes cannot be done each second, or each minute.

## Decisions

**Jobs side by side.** Each set has four: a merge at each level, reclaiming and erasing. A second merge takes five minutes, in which 130 windows arrive, so the levels cannot share one.
A job claims the runs that it will replace, and passes over those that another has claimed. We rejected one queue with priorities, because a merge cannot be interrupted cheaply.

**Reclaiming goes by a sample.** Each run has 64 events in memory, evenly spaced through its bytes. The part of them that is trimmed is the part that a rewrite would free.

| Option | Why or why not |
| --- | --- |
| Send each node the trims, and look them up in the runs | Exact. But an age rule trims all 2 million streams at each step, and a node that restarts has to begin again |
| Survey only the oldest runs | It misses a large trim of a young stream, and a short rule beside a long one |
| **Sample** | Chosen. It is 1 KB for each run, and needs nothing from the log. A trim of a few percent may go unseen, which is below the threshold anyway |

A round looks at 64 runs: the 32 oldest, and 32 others by turns. So its cost does not grow with history. With little space it looks at all, and rewrites the most trimmed first.
A storage node asks the leader for just the sampled streams, where it used to fetch the whole table.

**A sweep remembers only two numbers,** on the leader: the time and the log index of the last whole sweep. A new leader or new rules begin at zero, so nothing has to be kept right.
The time up to which events expire moves in steps of 1/32 of the limit. Between steps there is no work, and a run that the limit falls in is not read each second.
A stream leaves the sweep once its limit is found, and the cursors skip the pages that have none of the remaining streams. We rejected a running size for each stream, since a wrong one would delete events.

**A rewrite copies the blocks that lose nothing,** after checking their checksums. Backups of trimmed runs gain the same.

**Runs that are mostly marks are merged at once.** An expired run keeps a mark for each stream. Our first rule asked for no event at all, so one stream without a rule would have let 240 such runs pile up.

**"Behind" is judged from the disk:** 368 runs at one level, which is five minutes' windows above the 240 that may wait. That also shows a job that never runs.

## Measured

`BenchmarkUpkeep` writes the runs that a week leaves, and those of a tenth of a week, with 20,000 streams and one event of each in every run. Before is 7680d4b.
Times are CPU time on a busy machine, from one run each, so trust the bytes.

| | Before: tenth, 585 runs | Before: week, 1,506 runs | Now: tenth | Now: week |
| --- | --- | --- | --- | --- |
| A round of reclaiming after a small trim | 69 MiB, 593 ms | 197 MiB, 1,548 ms | 0, 0.7 ms | 0, 1.3 ms |
| The samples, once after a start | | | 69 MiB | 197 MiB |
| A sweep, with 100 streams that keep an hour | 31 MiB, 467 ms | 160 MiB, 2,139 ms | 4.5 KiB, 0.3 ms | 4.5 KiB, 0.6 ms |
| A cold read of ten old events | 234 KiB | 263 KiB | 234 KiB | 263 KiB |
| Opening the node | 9 ms | 17 ms | 6 ms | 10 ms |
| Heap | 3.4 MiB | 3.6 MiB | 4.0 MiB | 5.1 MiB |

These runs have under 64 pages, so a sample reads their whole index. For a real one it reads 256 KiB and the top. That cost, a restart and a read of a stream's whole history still grow with the number of runs.

`BenchmarkErase` rewrites 2 million of driftlab's events without the stream that has a tenth of them. That took 1,334 ns of CPU for each event, and now takes 27. An erasure is then bound by the disk,
and has not been timed at full size.

On real processes, a set of three nodes was filled until it stopped, on 900 MiB each. It took an append 1.8 s after it was given a rule.

The steady state was scaled down to windows of 2 MiB. Blocks wrote 40,000 events/s for five minutes, which is 1,500 windows, under an age rule of 70 s, with a trim each second and one erasure.
From 90 s on, a node had 251 to 268 runs in 32 to 34 MiB. The erasure took 7 s, the status stayed healthy, and `verify` agreed at the end.

## Failures

- **We made a loss of our own.** An erasure ends by removing the files in `runs` that are not current. With merging beside it, that met a merged run that had its name and was not yet current,
  and the merge then removed its parts. The whole-node simulation found it in 3 of 51 runs, before it was merged. The removal now takes the catalog's lock.
- **The new status failed a simulated run, and was right.** With 40 tiny windows a second, 2,000 runs waited. Each merge asked every peer about every waiting group. One listing now serves for half a second.
  Another run then fell behind with 55 windows a second, by copying one merged run at a time. Groups of up to 1 MiB now go four at once.

## What is left

- A stream that is at its size limit has all its kept entries read at each sweep in which it has grown. With millions of such streams and a week of history, a sweep still takes minutes.
- Archived runs are merged only once, so a week leaves 16,000 of them. That shape was not measured.

## Found later

The audit's upgrade from 59b2783 left a cluster degraded for good, with "a page's spans are malformed". A cursor that jumped over pages still compared the next span with the last one that it had read.
Within one stream that looked like a gap, which a run of version 1 may not have. No fixture of that version had a stream long enough to span pages. A jump now forgets the last span.

## The rules in full

One node merges sixteen runs into one if they are under 64 MiB together or almost wholly trimmed, if they are due for the archive, or if they are the oldest of more than 240 runs that have been merged equally often.

The leader applies the rules by sweeping the runs' indexes, in all sets at once, and begins within a second of a change. A sweep by age reads only what has expired since the last.
A sweep by size reads the entries of the streams that have grown, and then rests four times as long, or [less if the limit would apply late](bugs/rest-after-a-sweep-makes-a-size-limit-late.md).

The status calls a node behind when 368 runs wait for the same merge, or when freeing space or a sweep has not caught up for 10 minutes. To measure upkeep with a week's count of runs:

```sh
go test ./internal/storage -run '^$' -bench 'Upkeep|Erase' -benchtime 1x
```
