# Applying several sets' appends at once

On separate machines the leader's one apply goroutine took [3.6 million appends a second](sets-on-separate-machines.md) at best, and was the limit of four sets.
Ten million events a second, mostly one to an append, need about twice that.

`BenchmarkLeader` in `internal/replica` measures all that a leader does for appends, apart from Raft and the network: 20 doors' entries, the lanes, apply with the replica's locks,
and the answers. It has 2 million shards with a skew of 0.9, 40,000 sessions, one event to an append, bundles of 200, and an entry of renewals for every 7,000 appends.

```sh
go test ./internal/replica -run '^$' -bench Leader -benchtime 1x
```

Apart from [the result](#the-result), the figures are from 9 cores of a shared AMD EPYC VM that was busy with other work. CPU times varied by about 10% there, and rates by far more.

## The roofline

From the profile of f194b88, which applied 6.5 to 6.9 million appends a second with one, four or eight sets:

| For each append | ns | Bound by |
| --- | --- | --- |
| Loading the shard's record | 34 | A miss in the cache and in the address cache, in a table of 128 MB |
| Loading the index of its last append, and its session's secret | 46 | The same again, in a table of 16 MB |
| Fencing and numbering | 30 | |
| Parsing the head | 25 | |
| Sampling the busiest shards, and waking followers | 8 | |
| Answers, renewals and verdicts | about 20 | |

Only the last row must stay on one goroutine. So four sets could reach (143 + 20) / (143/4 + 20), or 2.9 times the serial rate, if they had equal shares of every batch.
They do not: between two entries of renewals there are only about 35 bundles.

## The design

Consecutive entries of appends form a batch (`state/batch.go`), and each set's entries run on one goroutine. Any other entry is a batch of its own. The answers go out in log order once the batch is done.
With one set every entry is a batch of its own, so nothing starts a goroutine and no answer waits for a later entry.

The sets must not meet on any data. These are the places where they did:

| Where | What we did | Other options |
| --- | --- | --- |
| A door that has not heard of a move sends a shard's append through its former set | That append changes nothing. Its answer depends on the shard's phase and holder, which no append changes, and on the token only if the shard is held. An append changes only the tokens of a block's streams, which are never held | Parse every entry first, and make such an entry a barrier. That takes two rounds of goroutines for each batch. Not built |
| A block's save touches many streams | They share the block's slot, so they and their ended ranges belong to its set | |
| A share's save counted through set 0 and also through its slot's set | From version 3 only set 0 takes it, which is where doors send it. They get a new layout when the version rises | Make saves barriers. Pools with partitions would then gain nothing |
| A table makes a chunk on first write | The chunks' pointers are atomic, and a lock guards the making | Make all chunks with the pool, which costs memory for streams that are never written |
| Cells for long cursors | A lock guards taking and freeing one, which happens only when a cursor changes its size class. No result shows a cell's number | Slabs for each set. A cell would have to follow its shard to another set |
| The old records that an open snapshot keeps | Each set has its own lists. If two have saved one shard, the record of the earlier entry counts | One bitmap with atomic writes, whose lines would pass between cores on every first change. Not built |

**The caller takes every set that no other goroutine has begun.** So a batch never waits for a thread to wake, a starved machine applies it in turn, and small batches need no threshold.

`TestBatchesLeaveWhatEntriesAppliedInTurnDo` compares every outcome, and the snapshot after every 50 entries, with a serial apply of the same random log. It has all the cases of the table,
moves slots, ends sessions, and keeps snapshots open throughout. It passes under the race detector, and catches the planted bugs `later-saved-record-counts` and `batch-passes-other-entries`.

## The result

Million appends a second on an AMD EPYC VM of 32 cores that ran nothing else. Each is the median of three runs, taken in turn.

| | One set | Four sets | Eight sets | Four, with 1,000 streams followed | Four, with a snapshot always open |
| --- | --- | --- | --- | --- | --- |
| Serial, f194b88 | 5.9 | 5.4 (4.9 to 5.9) | 5.7 | 4.8 | 2.9 |
| With all of this page, ea8af2c | 8.5 | 12.7 (11.6 to 14.5) | 14.9 | 11.9 | 6.8 |

Four sets gained 2.3 times. One set gained 1.45 times, from the serial changes and the end of stripping secrets, so the goroutines give only about 1.5 by themselves, and not the roofline's 2.9.
On 9 cores of the shared VM, one run each gave 8.9 with one set, 19.0 with four and 22.2 with eight, against 7.1 to 7.5 before. We did not find out why the quiet VM gained less. Its cores may be slower to wake, or share less cache.

This is the leader's own path. It does not show that a cluster sustains 10 million events a second.

## Serial gains

| Change | Its own gain |
| --- | --- |
| The index of the last append takes the place of the last trimmed number in the shard's record, which stays 64 bytes | Loading, fencing and numbering fell from 79 ns to 58 to 65, and from 142 to 108 with a snapshot always open. An earlier try made the record 72 bytes, and gained nothing |
| Followers are counted by a hash of their stream, so an append takes no lock and no look-up in a map unless it may have one | Not measured alone. Sets would otherwise take turns on that lock |
| A stream whose last append is newer than an open snapshot is not looked up in its lists | Not measured alone. Saving records takes about 46 ns an append while a snapshot is always open, and is now spread over the sets' goroutines |

No gain beyond the noise, and not kept: loading both tables in one loop; huge pages from a table's first 256 KB; varints decoded without branches, or with a quick path for one byte; doubling a snapshot's lists as they grow.

## The leader no longer strips secrets

The leader [used to check the sessions' secrets on arrival](storage-sets-authority.md#secrets), and leave them out of the log. That check parses each bundle a second time, misses on the same records, and needs the state to itself while apply waits.
Commit b36bb3c still has it. With four sets, in two runs each:

| The leader strips | Million appends a second | Bytes of log for each |
| --- | --- | --- |
| Always | 7.0, 7.3 | 5.9 |
| Unless apply is swamped and behind, as released | 7.9, 13.7 | 5.9, 12.0 |
| **Never** | 17.1, 19.3 | 13.9 |

It undid the gain of parallel apply. The released rule did not save it: entries that wait for the check leave apply idle, so it seldom counted as swamped.

The price is 8 bytes an append to each follower. That is nothing on set 0, whose entries were never stripped, and 4 MB/s with storage sets at 500,000 appends a second. At 7 million it is 56 MB/s, on top of about 90.
**A link between servers that carries less than 150 MB/s is therefore the next limit,** and the tunnels of our VMs are near that. We have not yet run it there.
Entries of version 2 without secrets still replay as they did. From version 3 such appends are fenced.

## The split of `Machine`

`Machine` had 274 methods. Its fields are now in embedded parts (`streams`, `sessionTable`, `poolTable`, `waitLists`, `keyring`, `ruleBook`, `setTable`), each with the methods that need no other part,
and appends belong to `appender`. About 200 methods remain, since a grant changes a stream, a session, a pool and a ledger in one step. Types that only point back at the machine would have lowered the count and made nothing plainer.
The stories and the snapshots did not change.
