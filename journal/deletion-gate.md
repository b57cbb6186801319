# One gate for all that deletes events

## The problem

Commit 3835a9c lost confirmed events with no disk fault. Three servers trimmed some streams, and one of them, having been paused, rewrote its runs after one more trim than the others.
All three were then killed. While a server replays its log, its ledger calls long-sealed windows unsealed. Each server saw a peer's run of such a window with other bytes,
checked its own, found trimmed spans in it, and deleted it. A stream that was never trimmed lost half of its 244,000 events.

The check was meant for faulty memory. Its mistake was of a kind: a node destroyed a file on its own judgement. So we listed every place that destroys anything.

## Every place

"Current" means that the ledger shows the node's present incarnation, and so is no older than anything on its disk. All rows that name `gate.go` need that too.

| What is destroyed | Where | The committed fact | In 3835a9c |
| --- | --- | --- | --- |
| A run that differs from its window | `gate.go`, `setAsideWrong` | None can exist, so it is only set aside. The window is unsealed, and all its original bundles are at hand | **Deleted, on any ledger** |
| Runs that a merge, a rewrite, a repair, a peer's copy or an archived run's index replaces | `gate.go`, `install` | The replacement is synced, and has the replaced run's digest as one of its cuts. Otherwise the run is set aside | **Deleted by log index alone.** A repair or a copy did not wait for a current ledger |
| The same runs, after a crash | `catalog.Open` | The replacement has its final name, so the gate allowed it. The digests are compared again | **Deleted by name alone** |
| Trimmed events, in a rewrite | `gate.go`, `settled` | The trim, and the seal of the run | The same |
| A run of entries that the log has lost | `gate.go`, `setAsideLost` | The ledger's digests refute it. It is only set aside | Judged when the task began, not when it ended |
| Bundles, whose segments are then written over | `gate.go`, `dropBundles` | Their window is sealed, and apply refuses their names. The log drops only what it would also refuse to store | **Confirmed, and then dropped** |
| Old segments, in an erasure | `gate.go`, `purgeFiles` | The erasure. Every later bundle has been read and written again | **A bundle that failed to read went too** |
| A segment with no record, at a start | `bundlelog.Open` | None is needed, since it was read whole | **One that failed to read counted as empty** |
| `abandoned`, and a set that the node has left | `gate.go`, `purgeFiles` and `removeLeftRuns` | The erasure, and a state that no longer lists the node | The same |
| An object whose events are all trimmed, while uploads fail | `archiver/gate.go`, `deleteTrimmed` | The trims, for which the node has written a sealed run with no events | It waited for the upload |
| An object in a place that the archive has left | `archiver/gate.go`, `deleteMoved` | The move, and a copy that has just been read whole in another folder | There was no move |
| An object in the archive | `archiver/gate.go`, `deleteObject` | A committed run supersedes it, or its name is that of a broken upload | The same, judged up to a minute earlier |
| An object, by an upload of the same name | `upload` | None is needed, since the name holds the checksum, and the file is verified first | The same |
| Unfinished uploads | `EndErasure` | The erasure. They are no object yet | The same |
| Drafts, scratch files and `spare` | `catalog`, `disk` | They never counted, or were removed by a row above | The same |
| Bundles that are in the Raft log | `wal` | A synced snapshot has each verdict, with its bundle, until it is sealed | The same |
| Events, by a trim | `state.trim` | The operator's command, an accepted loss, or a sweep that names the present version of the rules | **A sweep could count wrongly** |

The linter refuses a call of the catalog's, the bundle log's or the archive's destructive methods from any other file than `gate.go`.

## Options for the wrong run

| Option | Result |
| --- | --- |
| Check the node's own run only on a current ledger | It makes the repro pass. But after a vouch the ledger is current and still calls sealed windows unsealed, so every node would delete as before |
| Never remove the run, and refuse to stand for it | A faulty run would stay for good once the other two had sealed the window, and be served |
| Keep it in place until a checked copy replaces it | After a crash between the two steps, both files have one extent, and the start keeps the one with fewer events, which may be the wrong one |
| **Set it aside, on a current ledger, and only if all of the window's original bundles load** | Chosen. The window can then always be sorted again. Rebuilt bundles are no evidence, since they came from some run |

A file that is set aside stays until an operator or an erasure deletes it. That costs one run of disk for each fault of memory.

## Relatives that the list found

None of these was seen in a run. Each but the last in the list has a test and a planted bug.

- **Confirming a bundle that is about to be dropped.** After a vouch, doors name earlier windows again. A storage node that had not yet been fed the new ledger synced such a bundle,
  gave a receipt that still counted, and dropped it within 200 ms. The floor that refuses old names was in force only after an erasure. It now always is.
- **A wider run took the place of a lost history's run,** and deleted it, though the manual says that such runs are kept.
- **One failed read** made a segment look empty at a start, or a bundle look needless during an erasure.
- **A sweep counted a run's events past the end of the leader's log,** which after a vouch may be of lost entries.
- **A sweep trimmed events that it had not seen.** It trimmed up to the first event that was within the limits. If the stream had just come from another set, that took all its events there,
  however young. It now trims through the last event that is past them. Our first review missed this one, and called age limits safe.
- **A sweep opened a run twice,** to count and then to find the event at the limit. If the run was rewritten in between, the second cursor missed bytes that the first had counted, and trimmed too far.
  Both now share one open file.

The known fault of retention was a merge that restarted the walk after some bytes had been reported. Failing the sweep instead would starve it on a busy set. The node now reports once, at the end.

Two more came later. Two changes of the rules under one stamp had one version, so a sweep could outlive its rule. And a run that was installed again while its replaced copy was being removed
would have lost both files. [Upkeep](upkeep.md) tells of one that we made ourselves.

## Two failures of the long search

**Seed 11702589 never ended, and was found in the planner.** Its story was not kept. Every loop in `plan.Decide` advances, so we looked for a cycle through it that takes no virtual time.
There was one: a task that found a run wrong got no rest, even if removing the run had failed, as it does on a stopped disk. A sort whose run is then set aside could cycle too.
So every task now rests for 500 ms before it is repeated, whatever its outcome.

That was probably not the seed's cause. A later run timed out in the planner too, in a set that could not seal and had thousands of small windows. The planner compared each with every offer.
It now looks offers up by extent, and one decision with 4,000 windows takes 7 ms instead of 84. Which of the two the seed met is not known.

**Seed 12701171 could not write a run after a loss.** Accepting a loss puts a mark for a stream's last lost event in a lost piece of each set that may have held it. In a set where the stream had
held events on the wrong side of that piece, the mark broke the order of numbers. The survey now keeps each set's stretches apart, and marks only a piece that lies between them.
This too was found by reading, and a test builds the case. A set that already has such a mark is not repaired.

## The changelog's checks

Two were run on clusters that the released program had damaged. After a restart that lost events, `set accept-loss` listed the same 39 streams before and after the upgrade.
In another try, all three servers deleted runs but copied them back in time, and it rightly listed nothing. So the line in the log shows only that a node was hit. For a size limit, `describe` showed events 51 to 200, and `read | wc -c` gave 15,150 bytes under a limit of 25,000.
The check for an age limit is reasoned.

## What is left

A merge is not read back and compared with its parts. Faulty memory during one would spread to the peers that copy it, since its checksums would be sound.
