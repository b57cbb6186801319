# A second reading of the changes since 3835a9c

## Problem

Many features were built side by side, each with its own tests. Faults hide where two of them meet, and a fault test that its own author changed
may have become weaker. So an independent review read the changes against the promises, and compared each changed test with its predecessor.

## Faults

Each has a test that failed before its fix.

| Fault | Where two changes met | Fix | Other option |
| --- | --- | --- | --- |
| Under a backlog of renewals, a connected worker looked as if only datagrams reached it. It was then dealt nothing, and could lose the grants that it had yet to acknowledge | The leader's lane logs one renewal for each session, which was often the datagram's copy. The state needs to see the connection's | The merged renewal counts as a datagram only if all were | Logging one of each kind is shorter, but doubles the leader's work just when it is short of time |
| A few events in set 0 before it was drained kept every server's whole log for ten minutes. At about 21 bytes of log an append, that is 6 GB at 500,000 appends a second and 60 GB at ten times that | The log is not cut past an unsealed event, and a light window is cut only by age | A pause of 5 s cuts that window once set 0 is drained | Cutting by the log's growth would cover a set 0 that is merely quiet. Slots are spread evenly, so we did not add that state |
| A server with any known damage let a fetched snapshot replace its log, even if it had helped to commit entries since the fetch began. Their events could then lie on less than a majority | The guard against a late snapshot had an exception for repairs. Damage behind the snapshot can now last | The exception is gone. A log that changes either reaches the snapshot or stops changing, so the repair still ends | |
| After `accept-loss` had given up an unsealed event that every log had lost, the status reported damage for ten minutes more, or twenty under a light load | A damaged entry stays in the log until its window and the next are sealed | `accept-loss` cuts twice if it gave up a bundle of set 0 | The storage node could tell consensus which entries have stand-ins, which is more code for a rare case |

## Released logs replay as before

The released state machine ran its own tests, stories and random histories, and recorded each entry with its outcome: statuses, error codes, holds, changes, notices,
verdict digests, and the first 64 shards' tokens, bounds and phases. The present machine replayed those records, up to 6,000 entries of each, and differed nowhere.
Six tests alter the machine outside the log, so the released machine cannot replay them either, and both stop at the same entry.

## Read, and nothing found

- **Events in the log:** cutting, repair behind the snapshot, copying a follower's snapshot, answering before the leader's own sync, wiped servers, changes of members, and erasure.
- **Parallel apply:** what one set's goroutine reads of another's shards, the cursor slabs, and open snapshots.
- **Storage:** the deletion gate, retention by age and size, reclaiming, merging and erasing. We missed the fault in sampling a run of version 1, which the audit found.
- **Removing a set into another,** with replacements and cancellations on both sides.
- **Feeds and groups:** pages fetched ahead, limits, narrowed ranges, seeks, and the reach of keys and old positions.
- **Versions and backups:** labels, the raise, holes, positions through a restore, and incremental backups with their pruning.

## Changed fault tests

| Test | Verdict |
| --- | --- |
| The deleted simulation's ten stories | All are ported. Two were weaker, and are now tightened: a deposed leader must confirm no renewal, and no live worker may lose its lease in a series of elections. Exact replay of a seed is gone with it |
| nodesim: logs go back only to committed entries | Narrower, and rightly so. A replaced entry may hold an append that was reported as not stored, so no check could pass |
| nodesim: "behind with merging" is allowed under a load of tiny windows | As strict as 3835a9c, which had no such reason, and health is now also required after the load. It does excuse a real miss: merging slows no appends |
| nodesim: waiting for held packets, a lone server's stranger, the group's catching up, backups, restores, feeds, rules and losses | As strict or stricter |
| nodesim: no run leaves a sound disk | New. A cancelled removal excused every node for that set's folder, and the set's own nodes for good. Those are now checked again. Seed 22000091 was a gap in the excuse, and no loss: the server erased its copy of a guest set that had followed a cancelled removal |
| `TestCreditFallsWithABacklogAndThenDoubles` | It follows the new ceiling on a connection's credit, and still asserts each step |
| nodesim: wild clocks through `clock.Forward` | As strict for the promises, and a step is no longer undone. Code behind `Now` meets no backward step, as in a real process |
| `TestAReplayingLeaderTrimsNothing` | As strict: with the check for replay removed, it failed three runs of three |
| The audit's `group` check, and `TestARestoreStartsAGroupAgain` | The promise changed. The new check bounds the position from both sides, and three doctored records test it |
| `floor_test.go`, `TestAPositionOfVersion1`, the pipeline's test, `TestNoNeedlessElection`, `TestMalformedEntryChangesNothing` | They follow deliberate changes, and assert exact results. What left each one has a test of its own |
| `TestSlotsMoveWithTheSets`, `TestNoPeerCopiesErasedEventsFromAnOldDisk`, `TestEventsThatOnlyLostEntriesTrimmedCanBeGivenUp`, `TestLoadRefusesDamage`, the bundle log's crash and purge tests, `relink_test.go`, `sourcetest.Run`, the conformance proxy | As strict or stricter |
| The `flakyS3` mock | As strict for every earlier request. The new notes of uploads never fail in it |
| `pace_test.go`, and the tests of parking and fleeing in `holder` and `dial` | The mechanisms were replaced, and each property has a counterpart. A fleeing client now waits less between moves, and the test bounds its handshakes in a minute instead |

## Still open

Seed 22000217 of nodesim failed once with the known "is copying" with no fault (see [wider-search](wider-search.md)). It named two nodes of a set of five, 2.2 s after one of them
had been listed as a replacement. We did not find the cause, and left the check as it is.
