# The history store: sorted runs that depend on the log alone

## Problem

A week at 500,000 events/s is 300 billion events in 2 to 10 million streams, mostly one event to an append.
They arrive in log order and are read in stream order. Storing them must cost far less than the rest of the
server, and memory, open files and restart time must not grow with history.

## Options

A throwaway spike came first: 30 million events of 195 bytes, 2 million streams, 6 cores of a shared machine.

| Store | CPU µs an event | Times written | Bytes on disk | Cold read p50, µs |
| --- | --- | --- | --- | --- |
| Pebble, payloads as values | 6.0 to 7.5 | 4.8 to 5.8 | 83 | 151 |
| Pebble, positions in a log kept for good | 4.1 to 4.2 | 3.2 to 5.4 | 14, and the whole log | 78 |
| Pebble, ingested tables | 4.1 | 3.7 | 82 | 308 |
| **Own runs, MinLZ** | 0.53, and 0.43 a merge | 1, and 1 a merge | 79 | 238 |
| **Own runs, zstd** | 1.22, and 0.92 a merge | the same | 49 | 248 |

Pebble's files are also not divided by age, so expiry and object storage would mean more rewriting.

## What was chosen

- **Cuts and merges are functions of the log.** So two runs of a cluster are apart or nested, and repair,
  catch-up and archiving are all "copy the file that holds index *i*". Groups are counted from the end of a
  run of a higher level, which needs no window numbers and survives a hole.
- **No manifest.** A run's name holds its extent, event count, size and root checksum. Recovery keeps the runs
  that no other supersedes. That removed a file that could itself be damaged or disagree with the folder.
- **The index lists spans, not blocks.** The spike skipped runs with a bitmap of streams: 61 GB a week
  unmerged by its estimate, and worse when streams come and go. One entry for each stream in each block replaces both that and
  the heads' stream and number. It says exactly whether a run has a stream and on which side of a number, so
  runs can be bisected. Retention, reclaiming and a feed's share then work on the index with no block read.
- **Times and log indexes are in each event's head,** as differences. A table of entries for each run would be
  smaller, but a merged run has close to a million entries, and the table would need its own index and its own reads.
- **The tail has a hash table keyed by (stream, number).** The spike chained each stream's events backward, and
  walking the hot stream's chain took 0.2 to 0.8 ms. After a failover tens of thousands of repeats are compared,
  so that would not do. The table needs no state for each stream.
- **The tail is mapped outside the Go heap.** The collector lets the heap double, so 320 MiB on it would cost 640.
- **One goroutine seals each window.** That uses several cores exactly when sealing is behind, with no pool to tune.

## Wrong guesses and bugs

- **zstd for sealing.** The spike's 1.2 µs became 3.4 µs an event with driftlab's payloads (224 bytes on
  average) on a saturated shared machine, more than half of it in zstd. It gave 68.9 bytes an event unmerged and
  66.7 merged. Level 0 now uses MinLZ, and is rewritten within seconds anyway.
- **A read failed with "the run is missing"** under the race detector. Windows are sealed in parallel, so a listing
  could have run *n*+1 and not *n*, and window *n* could leave the tail before the read got there. A read now
  stops at a hole, looks in the tail, and lists again.
- **A page of the feed reached 4.6 MB.** The tail's spans were bounded in events and not in bytes.
- **The test of "written at most three times" compared bytes,** which stopped meaning that once the levels had
  different codecs. It now counts the runs that cover each log entry. In bytes, more than three times the final
  size is written.

## Not done

- Merges recompress every block. By arithmetic on the traffic's skew, copying a hot stream's whole blocks would save
  about a third of the last merge.
- The state points from a stream to its last event only. A read across a long silence in the middle of a stream is still
  linear in the runs of that silence.

## Growth with history

At first, `BenchmarkHistory` with 300 million events **was not completed**: the shared machine (load average 100 to 200)
gave it about 280,000 events/s. It was stopped at 134 million, with a level 1 merge still due, and the reads were
timed on the folder that it left. The two columns ran under different load from other programs.

| | 30 million | 134 million |
| --- | --- | --- |
| Runs | 11 | 31 |
| Bytes an event, highest level | 56.5 | 54.3 |
| Opening the store | 1.1 ms | 7.5 ms |
| A cold stream's first event, p50 | 129 µs | 333 µs |
| A cold stream's last 10, p50 | 249 µs | 937 µs |
| The hot stream's first 100, p50 | 89 µs | 295 µs |

Resident memory while loading, the generator's included, was 457 to 494 MiB from 48 to 90 million events, and
541 to 607 MiB from 95 to 129 million. The step came during the first full merge. Open files stayed at or under 44.

So this run does not show the targets of a cold read within 2 times and memory within 25%. A cold read costs an index
page for each run passed and a block for each run that has the stream, so it follows the number of runs not yet fully
merged. That swings between 0 and 30 whatever the size of the history. A smaller fan-in would narrow the swing, and
multiply the runs in a week. Reading one recent event from the tail took 1.1 µs.

Two changes followed.

- **The state keeps the log index of each stream's last event,** and a read leaves out the runs after it. It costs
  8 bytes a stream, in a table beside the shards' records, which fill their cache line. A bitmap of streams in each
  run would still be linear in the runs, and a table kept only by the store would be empty after each restart.
  A read also no longer looks twice in a run that lacks the stream.
- **A merge's index waits in a scratch file,** not on the heap, where the collector doubled it. So the index of a
  large merge is written twice. Events are still written three times.

Then the whole benchmark ran, on tmpfs, with 3 threads on a shared machine:

| | 30 million | 300 million | Ratio |
| --- | --- | --- | --- |
| Runs | 11 | 19 | |
| Resident memory, at most while loading | 517 MiB | 609 MiB | 1.18 |
| At rest | 422 MiB | 504 MiB | 1.19 |
| Opening the store | 358 µs | 304 µs | 0.85 |
| A cold stream's last event, p50 | 71 µs | 84 µs | 1.18 |
| Its last 10 | 297 µs | 494 µs | 1.66 |
| Its first | 110 µs | 189 µs | 1.72 |
| Its first 100, or all | 254 µs | 716 µs | 2.82 |
| A silent stream's last 10 | 118 µs | 62 µs | 0.53 |
| The hot stream's first 100 | 120 µs | 140 µs | 1.17 |

The read of up to 100 is not within 2 times, but a cold stream then also has ten times the events to return. The
earlier miss was probably in large part the machine's load: the hot stream's read, which no silence affects, had
slowed by 3.3 times beside the cold one's 3.8. The old code was not run again to separate the two. Restart is that of
the store alone; a server also loads its snapshot and replays its log, and neither grows with history.
