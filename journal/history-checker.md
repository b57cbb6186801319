# The history checker, and what a worker leaves behind

## Problem

A run has 20 million events or more, in up to 1,000 processes, any of which may be killed between two
instructions. The checker must hold all of it against seven promises in seconds, and the report must give exact
waits, some of which (`healthy_wait_ms`) depend on what happened to a shard *later*.

## What is recorded

| Option | Why not |
| --- | --- |
| A digest of each event sent | 8 bytes an event more, and a table over all events to look them up in. |
| Histograms in each process | Cannot tell afterward which waits were healthy, or whether a read was stale. |
| A buffer, flushed every few milliseconds | A killed worker takes its last grants with it, and their tokens then look forged. |
| **One entry for each grant and answer, in a mapped file** | Chosen. It survives SIGKILL, and an answer takes about 8 bytes. |

No payload or digest is recorded. Event *n* of a shard is a function of the seed, and with exactly-once delivery it
can only be number *n*+1. The checker makes each event again and compares the bytes, which finds lost, repeated,
reordered and foreign events with one test. A stream then shrinks to one range of numbers for each token, and
every promise about appends becomes a comparison of ranges. Memory grows with shards, grants and reads only.

Reading back needs no records, so it can run on another host than the merge. For that case records are also
packed: an answer becomes its wait, rounded up by at most 3%, in about a byte.

A made-up `harborline` run (2 million grants, 22.5 million appends), on a shared 32-core machine:

| | Size | Checked in, without reading back |
| --- | --- | --- |
| Records | 194 MB | 2.1 s |
| Packed | 17 MB | 1.6 s |
| What was read back | 10 MB | |

## The check behind each promise

| Promise | Check |
| --- | --- |
| 1 | Each confirmed number lies in its token's range. Each grant's next number is where older tokens ended. |
| 2 | Each server's feed gives 1, 2, 3... with the right bytes; the servers agree on tokens and times; sampled reads agree with the feed; whatever a reader saw during the run is there in the end. |
| 3 | Tokens never go down in a stream, none is granted twice, and none that was not granted has written. An old token that wrote after the next grant moves that grant's range. |
| 4 | Promises 1 to 3 are checked with no exemption for any clock. |
| 5 | No `Held()` is true after that of a later token has been, on the true clock. |
| 6 | A number reported as not stored is outside its token's range. No running worker gets "unknown", or is still without an answer 15 s after everything else is over. |
| 7 | Every running server is read by itself, and must hold everything. |
| Fresh reads | A read that began after a confirmation includes it. Besides the scenario's readers, each of the first eight doors is asked for the busiest stream's last event 40 times a second. |
| Cursors | Each grant's cursor, and a sample of the final ones, is the source's position at that number. |

Three probes also fight over a new named shard each second, with try and queued acquires, appends, reads and
revokes. Porcupine checks each second's history against a model of one fence and one stream. The model knows no
clock, so it allows a grant or a refusal at any moment: promise 5 is what bounds those.

**Promise 5 is sampled.** Asking 2 million leases often would cost more than the load. A session's leases share
its deadline, so each worker's is asked 50 times in a lease's duration, and 40 times as often (each 5 ms of a 10 s lease) once
the deadline is near. Asking those at every pass of the generator took 13% of the fleet's CPU in a stall.
Every lease is also asked when it is granted, recalled, released or lost. A sample is bracketed by
two readings of the true clock, and the checker uses the less accusing one. The only exemption is a clock outside the
bound, on that machine or on a server, until two lease durations after it is back.

## Can it fail?

Unit tests spoil a made-up history in some forty ways, and [bugs are planted](planted-bugs.md) in real servers and workers.

The missing fence first showed in only two events, because a woken worker mostly read of its loss before it wrote.
Its connections now stay deaf until it has tried its late writes, and the same run shows nearly 400 violations.

Reading back costs far more than checking the records: 10 million events from each of three servers took 12 s at a
load average of 150, with about 115 s of CPU, a fifth of it for merges that were going on.

## Figures

Where the format leaves room, we chose the reading that cannot flatter the service.

- **An event that is stored, but whose answer died with its worker** (or waits for it to wake), counts as confirmed
  when the next holder's grant shows it, since that is when an at-least-once source learns of it. Its wait thus
  includes the takeover. `confirmed_by_cursor` counts these. Leaving them out would hide the longest waits, and calling
  them unconfirmed would fail every kill. If a host lost power and a worker's record with it, that worker's events
  count as confirmed with no known wait, and tokens that no record shows are let pass.
- `confirmed_per_s` and the timeline count confirmations *made* in the timed part. Dividing `confirmed` by the
  duration would credit an overloaded service with the 30 s in which it catches up.
- `healthy_wait_ms`: the shard had no grant since the warm-up began, and its machine was not hit during that wait.
- `longest_gap_ms` has a resolution of 0.1 ms, and follows a gap that begins in the timed part to its end.
- `tokens_changed` uses the pool's own count if that is higher, since a grant to a dead worker is in no record.
- `takeover_ms` runs from the first of any faults that overlap. A recall is no takeover.
- `stale_writes_refused` counts appends that had been given a number and were then reported as not stored.
- `generator_lag_ms` covers events whose shard was held and up to date. Backlog is the service's delay, and is in the waits.
  What a machine sends on waking from a pause longer than its lease is left out: it is part of no wait.
- `tail_lag_ms` and `feed_lag_ms` run from when an event was due, so they include the append's wait.
  `history_read_ms` runs from when a read was due until the stream's end.
- `pick = "traffic"` follows the Zipf skew, without the hot shards, which have `pick = "hot"`.
- `events_checked` counts each event once, though it is read from every server.
- Percentiles are rounded up, by at most 0.4% or 1 µs. Maxima are exact.
