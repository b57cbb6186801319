# Commands that held up all appends

## Problem

Apply is one line that every append stands in. A few commands, and each scrape of the metrics, walked every session or every stream while they held it.
The target is steps of under 5 ms. The figures are the longest step in `BenchmarkLongestStep`, of the state machine alone, in single runs on a shared machine.

| ms | 40,000 workers and 2 million shards, before | After | 100,000 and 20 million, before | After |
| --- | --- | --- | --- | --- |
| `set drain` | 27 | 1.2 | 390 | 1.4 |
| Revoking the key of all workers | 50 | 2.5 | 117 | 3.4 |
| A new cap for their pool | 97 | 2.6 | 232 | 2.7 |
| A scrape | | 0.1 | 10, in an earlier trial | 0.1 |

The drain's figures before are already with slices of the right size. Growing them by `append` had taken 190 and 1,300 ms.

## The ends of a drained set

A set that loses slots records where all streams end, as of that entry.

| Option | Verdict |
| --- | --- |
| Record them in steps of the log, each as of its own entry | Wrong. A stream goes on in another set meanwhile, and a recovery would then keep events that lie past the fork |
| Steps of the log, and copy a stream before it changes | Right, but the half-made list would have to be in the snapshot, which is a new format |
| **The same, at each server's own pace** | Chosen. The list is a function of the state at one index, so its making need not be replicated. A snapshot finishes it first. No format or rule changes |

Each later snapshot had also cloned and coded the whole list in one step. It now shares the list, and codes it without the machine's lock.
That left one allocation of 16 bytes a stream, which must be cleared unless the memory is new to the process. The list is now made in pieces of 64 streams, as they are first needed, and a snapshot joins those without the lock.
By turns on a quiet machine, with 2 million streams, the longest step had a median of 2.8 ms before and 0.5 after, in nine runs each. The worst were 11.4 ms before, and 4.7 and 5.8 after.

## A revoked key, and a new cap

Both file every session again in its pools' heaps. Here the pace cannot be each server's own, since the heaps decide grants, and a server that loads a snapshot builds them anew.
So a cursor is part of the state from version 7, and the sessions that it has not reached are filed by the earlier fact. No step of dealing runs until it is through.
The fence does not wait for it: the entry that revokes the key clears every session's right to write, which is most of the 2.5 ms. A second change finishes the first at once.

## A scrape

The clocks' rates are read 2,048 sessions at a time. A pool counts its members by how many shards they keep, so the least and the most need no walk.

## An adoption

Its answer depends on every stream's name, phase, token and cursor. Steps would need a pool that is half made, and rules for each command that meets one, so the one step was made short instead.
The names now remember which ids count up in a row, so a row is judged by its first name. The three passes over the streams' records became one.

`BenchmarkAdoption` has 2 million free streams. The longest of three steps fell from 147 to 5.9 ms, and with partitions from 164 to 6.5 ms. That misses the 5 ms, and is the time that it takes to read 128 MB.
Less would need a summary of each chunk of records, which every append would have to keep. Streams that are held are still marked one by one, which was not timed.

Run again beside that, revoking a key took 1.5 ms, a new cap 2.3 ms and a scrape 0.15 ms. `set drain` took 1.8, 1.9, 2.9, 8.1, 9.7 and 19 ms in six runs, before its list was made in pieces.
