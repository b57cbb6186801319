# Checking the tests that were replaced

## Problem

Moving events out of the Raft log removed the old store with its tests, and changed others. A test that is rewritten by whoever changed the code can lose
its point unnoticed. So every test that lost a line or its name was read against its earlier form, by someone who had written neither.

## Found

| Test | What it had lost | Now |
| --- | --- | --- |
| Repeats that cannot be compared | Its bound on lingering reads. **The system had lost it too:** a comparison outlived its caller, and could fill the room that a door keeps for sessions | A comparison counts as its connection's read, and is withdrawn with its caller |
| Runs past the end of the log | The case of a run without cuts. **The system had lost it too** | See [abandoned-runs.md](abandoned-runs.md#with-storage-sets) |
| The feed's missed events, lag, start from now and foreign positions; seeking; followers | Everything | Written again against a replica behind its door. The code passed |
| Even and fixed shares; a damaged copy or merge; runs that depend on the log alone; a lone node's full disk | Everything | Written again against a storage node. The code passed |
| The planner's replay | 14 of its 20 seeds | Restored |
| Removing a set in the whole-node simulation | It took any refusal and tried again | It takes only a refusal for want of room |
| The simulation's search for erased events | It never knew the shards of blocks | It does |

## Left as they are

- A node's error for a trimmed event gives only a lower bound on the first kept number, since a node has no state. The server replaces it, and clients get the exact number.
- The tests of terms and marker files, of spreading entries, and of dialling that is shared in a process went with their mechanisms.
- A client resends an append later than it did, and only once the door has said that it holds none. The test follows that design, and another covers the door that does hold them.

## A fault in one of the new tests

The test of the feed's lag failed once on a busy machine. Its helper asked for a cut at every poll, so sixteen runs could pile up and be merged, and a feed inside a merged
run has reached only the time of that run's start. Forcing five cuts a round gave the same failure. The old test had turned merging off. The helper now cuts once, and the bounds are unchanged.
