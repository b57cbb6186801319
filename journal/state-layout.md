# The state's layout and its snapshots

## Problem

Every append touches one of up to 10 million shards, on the one goroutine that applies the log. A pause
there, for garbage collection, growth or a snapshot, is in every client's p99.

## Layout

The early experiment, on one core with 24 bytes of state a stream:

| State | Streams | M events/s | Heap MiB | GC cycle, ms |
| --- | --- | --- | --- | --- |
| Map from name to pointer | 10M | 3.2–3.3 | 885 | 3,000–3,060 |
| Map from name to id, and a slice | 10M | 3.3 | 885 | 2,040 |
| The same with no pointers | 10M | 3.3–3.9 | 742 | 3.6 |
| Slice by dense id | 10M | 38–68 | 229 | 0.6–0.7 |

So a shard is a 64-byte record with no pointers, found by id. Records come in chunks of 1,024, made on first
write, so nothing is copied on growth and creating a pool costs the same at any size. A pool's names are computed.
Other names lie in an arena, under a Go map from a 32-bit hash to the id: it has no pointers and grows a piece at a
time, so we wrote no hash table.

Ending a session sets one flag, and its shards are fenced by a look at one array of secrets. Sweeping them comes later, in steps.

`go test ./internal/state -run '^$' -bench . -benchtime 1x`, on a shared machine (AMD EPYC), with 40,000 workers.
Ranges are over four runs; the 10M column is one run. Appends are spread evenly, so nearly all miss the cache,
and the time includes parsing their heads.

| | 2M shards | 10M shards |
| --- | --- | --- |
| Heap, MiB | 166 | 717 |
| An append, ns | 67–162 | 120 |
| The same, if it is the shard's first change in an open snapshot | 204–300 | 494 |
| Snapshot, MiB (most streams still empty) | 27 | 120 |
| One snapshot step, p50 / p99, µs | 53–58 / 148–191 | 52 / 134 |
| Load, ms | 339–384 | 1,481 |

Ten million *named* shards, with names of about 22 bytes, took 1,055 MiB and 0.95 µs each to create.

A bundle is applied in two passes, the first of which only loads tokens, so that cache misses overlap. In one
pass an append took 202–319 ns, against 81–153 ns in two at the same time. A profile then pointed at Go's nil check on a
chunk, which loads its first byte. Removing it made no difference that the machine's noise let us see.

## Snapshots

| Option | Why not |
| --- | --- |
| Stop and write | About 0.2 s at 10 million shards (the sum of the steps above). |
| Copy a chunk on first write | Random appends touch every chunk within milliseconds: 640 MB of copying at the worst time. |
| Write a record out at its first change | The order then differs between servers, and a digest must be blind to order. |
| **Save the old record, and write in id order** | Chosen. The saved records cost about 15 bytes each and a cursor. |

The last gives identical bytes on every server. The digest is a plain SHA-256, and the tests can be
exact: a snapshot interleaved with entries must equal one taken at once, and a loaded machine must answer as the
original does and end in the same bytes. A planted write that skipped saving, and a field left out of the
format, were each caught.

Only records are stored. Heaps, queues, bitmaps and holders' lists are rebuilt by `Load`, which is sound because each
has a total order. A shard's place in its holder's list decides what is recalled first, so that is in its record.

## Tests

The model first failed 7 of 60 seeds with "granted out of turn", and the model was wrong. A session
that is first in the queue of a dead holder's shard and asks again is granted the shard *and* queued anew, one outcome
for each request, and the model had dropped the second. It now queues every request and also judges each refusal.
Seven planted bugs were all caught. About 1.5 million fuzzed snapshots and entries found no panic.

## Known costs

Revoking a key, or changing a pool's cap, walks the sessions in one entry. On a busy machine that took 101 and 39 ms with 40,000 sessions,
and 1.2 and 0.4 s with 400,000. Adopting 2 million streams took 194 ms. Listing a pool walks its members. A session
is one item of a snapshot, so one with 262,144 unacknowledged changes makes one long step.
