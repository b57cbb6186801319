# Erasing trimmed events

## The problem

A trim only moves a stream's first number. A run is rewritten once half of it is dead, so a few trimmed events among many live ones stay for good.
Searching a node's folder for a known payload also found it in the Raft log, in the bundle log and in the archive. Reading the code added snapshots
(which hold the small bundles that are not sealed), `spare`, `abandoned`, free log segments, and the tails of reused segments behind their new records.

## Options

| Option | Why or why not |
| --- | --- |
| A key for each stream, which is then destroyed | It puts a cipher on the append path and ends compression across streams. It cannot erase part of a stream, and the keys need erasing in turn |
| Always rewrite at once after a trim | Retention trims all the time, so every run would be rewritten at each sweep. It still tells nobody when the bytes are gone |
| Ask each node over a connection, and add up the answers | It does not survive a change of leader, and a node that comes back with an old disk is never asked |
| **A number in the replicated state, and a file on each disk that says which number it has reached** | Chosen. Nothing is remembered about progress but those two |

## The steps

An erasure goes by the log index of its request.

1. Every set is cut at the request, and again a second later. A bundle may count in the window that it names or the next. So once the second cut is
   sealed, no earlier bundle is needed, whether it had a verdict or not.
2. Each node rewrites its runs that have a trimmed event, moves its bundle log to new files, removes spares, and writes `erased`.
3. Each server takes a snapshot past that seal, drops its log through there, moves the rest to new files, and writes `log-erased`.
4. When every node has reported that, the leader commits it. Only then does one node of each set list the archive: before, another could still upload an old run.
5. From version 8 on, the leader commits that too. Each node then gets rid of [the old indexes](#the-old-indexes), and writes `erased-indexes`.

## What was not obvious

- **Dropping segments is not enough.** Both logs write over used files, and mix old and new records in one. Waiting for them to turn over takes
  forever on a quiet cluster. Both logs already allow a record to be written twice (for repairs), so the live records are copied forward.
- **The first plan for the Raft log could deadlock.** It rolled to a new segment and compacted past the roll. But a server never compacts past the newest
  snapshot of the others, so that a damaged snapshot can be replaced, and a server that had finished would take no further one. Compacting to one index that
  the state names, and copying the rest, keeps that rule.
- **"No trimmed event in any run" never holds while retention runs.** So a run counts as clean if it was written or surveyed with the trims of the request.
- **A hold looked like a clean run.** During a backup, every stream's first number was given as 1. It is now 0, which a survey recognizes.
- **A clean node can copy a dirty run,** to repair one or to fill a wiped disk. So a fetch names the erasure that it requires, and the peer refuses a run that it
  does not know to be clean. Hiding such runs from the list instead would have made the planner give them up for lost.
- **A paused door can deliver an old bundle at any time.** After an erasure, nodes refuse names that can no longer count.
- **An object that a former leader uploaded and never committed must not be deleted.** A deposed leader cannot tell it from its successor's committed one.
  It is committed instead, and then superseded and collected like any other.
- **Deleting the files of a set that a node has left** is the rule that the [model](storage-model.md) rejects: the state may be old, and receipts may still count.
  Here the state carries its index, which must be no lower than all that the node has been fed, or than its incarnation's. Only runs from before the erasure and
  bundles that can never count go, and the node takes no update meanwhile. This narrower rule has a test, but is not in the model.

## Checked by searching

The tests on real processes search every file for a secret, raw and decompressed. The whole-node simulation begins erasures during its faults. It then erases
once more while a node loses its power, and searches every disk as a power cut would leave it. In 2 of its first 275 random runs that brought back an old
snapshot, whose removal nothing had synced. A third report was the search's own fault: zstd had joined pieces of two labels into a third.
One of the next 524 runs stalled. The work on runs rests four times as long as it took, up to ten minutes, and a clock that jumped made it seem long.
A large rewrite would have done the same. An erasure now ends that rest.

## A late bundle

One run in some 12,000 (seed 12000101) found a trimmed event in a bundle log after `erase` had ended. It was in the first record of a segment, on a node that had had a failed sync.
The first guess was a segment that the log had given up. But a purge removes every file that the folder lists, so a write after the purge fits better.
The seed did not fail again, so that this was its cause is an inference. Reading found these ways to such a write:

- The floor, below which a node refuses a window's bundles, was zero whenever the ledger was not current: after a failed sync, and after a restart.
- Only bundles from doors were checked. One that a slow read fetched from a peer was stored whatever its window.
- The check came before the log's lock, so a bundle could pass it and be queued after the purge.

The first two have tests that failed every time. Checking in each caller would have left the third. So the log itself checks, under the lock that it takes anyway.
The floor is kept in `erased-below`, and only a current ledger moves it. It cannot just rise, since a cluster that goes back to an old log uses earlier windows again.
There was another way: a door that still waited for a bundle stored it anew under the open window, which no floor refuses. [Doors no longer do](slow-door.md).

## A trimmed event in a spare file

One run of the simulation (seed 22400837) reported a trimmed event in `spare/1` of a server that had just joined. Its story was not kept, and 600 repeats passed.
The first guesses were a file that had been retired after the purge, and a reused spare's tail. The name rules out the second, since a spare gets a new number each time it is set aside.

**The likeliest cause is the search itself.** It knew a run by its file's name. A spare is a run under another name, so it was searched as plain text,
where zstd's literals can spell a label that no event in the run has. We counted both ingredients in 400 runs of that seed. In 13, a whole run lay in `spare` at the end.
In 8, a clean run spelled the label of a trimmed event. No run had both in one file, so this remains an inference.
The same mistake hid real leaks, since a spare was never decompressed. The search now knows a run by its footer.

Reading every way to a file found four real leaks. Each has a test that failed every time, and the search had found none of them.

| Leak | Now |
| --- | --- |
| A draft of a run or snapshot whose removal had failed stayed until the next start | `disk.Drafts` knows which temporary files are in use, and an erasure removes all others |
| A spare that could not be opened, or cut to its new size, kept its old bytes, and could become a spare again after the purge | The recycler remembers each such file until it has been cut. It never keeps one, and a purge removes it |
| An old snapshot that a peer was still sending was discarded into `spare` after the purge | The log's rewrite waits for the snapshots that are being written |
| After a disk had been purged, reclaiming could write an archived run back to it, with trims that were older than the erasure or held back for a backup. The erasure then cleaned that run, and left the copy in `spare` | From its last step on a disk, only the erasure may claim a run that is not known to be clean |

With spares of any size, so that nearly every removed file became one, 719 runs that end in an erasure then passed. One more, a flood, was stopped by hand after ten minutes.

For the last leak, a second purge after the archive's step would have been simpler to reason about. But it adds a round of reports to every erasure, and peers could have copied the run meanwhile.

## A deleted object that a power cut brought back

One run in some 20,000 (seed 130800888) found a trimmed event in a whole object of the archive after `erase` had ended. The first guess was an upload that ended after the last listing.
But a node's purge waits for its uploads, and the listing waits for every purge. The story shows something else: the leader lost its power 70 ms after the erasure was seen to be at its step in the archive.

Deleting from a folder takes two calls, a removal and a sync. If the leader dies between them, its successor lists the folder, finds it clean, and ends the erasure with the removal still unsynced.
A failed sync does the same, since the next try finds no file and counts that as success. The search looks at the archive as a power cut would leave it, so the check was right.
The story does not record single calls, so that this was the seed's cause is an inference. A test that fails the sync after each removal brought an object back every time.
So did a throwaway copy of the simulation that cut every node's power whenever a removal in the archive was unsynced: that seed gave the same report in 7 of 89 runs, and in none of 89 after the fix.
One such cut at a random removal gave none in 169 runs, probably because any later upload or deletion syncs the folder.

The erasure now syncs the folder after the listing that finds it clean, as pruning a repository of backups already did. That covers every removal that the listing reflects, whoever made it.
Syncing in `Delete` when the file is missing would not do, since a successor never deletes what it does not list. A bucket needs no sync. 3835a9c has the fault too.

## A bug on the way

`TestArchivingGoesOnThroughRestartsAndAWipe` failed once in some 40 runs: trimmed events never left the archive. Surveys of runs are cached by name. If a run was
replaced by its archived index between the listing and its survey, the survey found nothing, and that was cached under the name that both share.
A test that archives from inside a sweep fails the same way every time. The log of the first failure was lost, so that this was its cause is an inference.

## Measured

Three servers on one busy machine, 6.9 million events of 200 bytes in 200 streams, one stream trimmed, and 95,000 events appended a second meanwhile.
Every run had to be rewritten. The erasure took 27 s. The longest wait for an append was 59 ms, against 25 ms in the 4 s before. This is one run.

## An erasure that took 30 s after a restart

The audit saw `erase` take 31 to 38 s, instead of 3 to 6 s, when every node was killed just after it began. The first guess was a long poll, but such kills alone gave 4 to 5 s.
It takes an earlier `verify` too. A restarted server applies that entry again, and kept trimmed events for 30 s for a question that never came. With one, it took 31.7 s.
Now a verification that nobody has asked about gives way to an erasure after 2 s, and the same run takes 4.4 s. Skipping the entry in a replay would have missed a server that lags.

Reading found a second wait of up to 30 s. The second cut went by service time, which stands still while a large fleet is silent. It is now made at once in that case.

## The old indexes

An archived run's index stays on the nodes' disks, and has the hashes of its subjects. It can be replaced only after the archive's step, and nobody waited for that.

| Option | Why or why not |
| --- | --- |
| Never keep an index as a spare | It does nothing about a node that is down or slow |
| Each node checks its own indexes for trimmed events | Retention keeps trimming, so a clean index looks dirty. An evicted index could also be fetched again afterward |
| Each node reports a sum of its archived runs, and the leader compares those | Merges keep changing the list, and nothing says when the spares were purged |
| **The end of the archive's step is committed, and every node then answers once more** | Chosen. A node that sees this in a current ledger knows that the ledger's runs are clean, and waits until none of its own is superseded |

The first draft missed that the archive's step can end with no successor: of a run that keeps no event it is enough that the object is gone, since a full archive may take no upload. Each node then writes the empty run from its own index.
A node that has left a set since its disk's step removes its runs once more.
