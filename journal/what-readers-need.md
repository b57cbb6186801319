# What readers need, and the guards

## Problem

Independent tests of 0.7.0 found 17 faults in [retention that waits](retention-waits.md). They had two causes.

- Retention guessed what a reader needs. It trusted any number in a cursor and any snapshot that a cursor named, and found snapshots by a scan of every shard under the state's lock, which took 70 ms for two million.
- The guards of `retention set` and `retention remove` predicted the sweep by rules of their own, which left out sizes, widened prefixes and seeks. Only the command line asked them.

## What a reader needs

`NeedsOf` in `query/needs.go` is now the one answer for the sweep, the guards, the status and the check of a backup. Where it cannot tell, the reader needs everything.

| Reader | Needs |
| --- | --- |
| A block | What follows its cursor, if that names the inbox and [no seek has stored it](bugs/advised-seek-lets-the-age-limit-delete-a-states-history.md). A worker stores such a cursor before it reads, and after it has accepted a seek |
| A state | What follows its snapshot, if that is whole and not ahead of the block's cursor. A worker stores the new state before it handles or replays an event |
| A group | What follows the positions that its consumers have saved. A seek is not one, since a consumer with its own position ignores it. Nor is [what a resize makes of a seek](bugs/resize-after-a-seek-lets-a-rule-delete-unread-events.md) |

| Question | Options | Chosen |
| --- | --- | --- |
| How to find snapshots | A scan, or a list in each inbox that apply keeps | The list. It is in the state from version 8, and before that one scan makes it at a load |
| How to limit the list | A count at each append, or a flag that a tick sets | The flag. Several sets' appends are applied at once, so a count would give different servers different outcomes |
| Which pool reads which inbox | One field of the pool, or its blocks' cursors | The cursors, as before. A field would have the same race, and cannot say that a pool is halfway between two inboxes. We parse them with no regular expression now |
| A snapshot whose name gives no block | Refuse it, or let it need every partition | The second, though we had planned the first. The manual of 0.7.0 allowed such names, and an append's refusal cannot say why. The status does |
| How to protect a first snapshot | An empty marker, or its final cursor on every part | The cursor. A client of 0.7.0 would load a marker as a state, and a new state may itself be large |
| A group's seek | Keep the earlier position, or count the share as having read nothing | The second needs no new state. It costs the release of a stopped group's events by a seek |

## The guards

A rule's guard runs the real sweep with the new rules, and commits nothing. It looks only at streams of which the new rules keep less, and that a reader has not read to the end. Each trim that it finds is judged as `trim` is.
It gives an age limit no margin for the drift, so it refuses a little sooner than the sweep deletes.

Apply cannot run a guard, since it does not know an event's log index, time or size. So the door asks a server, and logs the command with the objection. Apply then refuses it and remembers its stamp, as for any refusal.
Had the door answered by itself, an earlier copy of the command could still have taken effect. A seek that comes between the guard and the commit counts as later than a rule, and [has a trim judged again](bugs/trim-passes-a-group-whose-seek-came-first.md), as [a new group](bugs/trim-passes-a-group-whose-creation-came-first.md) does.

Nothing says whether a rule's sender knows of `wait_for`. So only `force`, which no older sender has, may end a wait. The command line runs the guard itself, which it must at version 7, and then always sends `force` with a rule.

## Cursors from before version 7

Nothing says who stored them, so a forged one and a real one are the same bytes. But the state knows the keys. At version 8 it drops those that some key could have stored without reaching the inbox, until they are stored again.
To drop a real one could cost events, so `upgrade finish` is refused while an age limit waits for such a cursor. It is decided once, since an earlier fix that asked at every sweep [let a new key change the answer](bugs/any-writer-can-hold-retention-back-with-a-cursor.md).
A restore of an older backup drops them unasked. A forger whose revoked key the cluster has since forgotten is not found, and its pool must be retired.

## Costs

These are from four cores of a busy machine, and the rows of commands are from one server.

| What | Before | After |
| --- | --- | --- |
| Apply of an append with a cursor, 1,000 shards, five runs | 39 to 67 ns | 49 to 86 ns |
| The same with two million shards, three runs | 76 to 158 ns | 116 to 142 ns |
| A trim, mean of 200, forced and not | 3.3 ms | 3.6 ms |
| A rule's guard beside a group that has read none of 100 streams | Not measured | 1 ms by age, and 2.5 ms by size |
| The same with a million streams | Not measured | 0.4 s by age, and 1.8 s by size |

A size limit's guard reads the indexes of all the history that those streams have, so with a large archive it can outlast the command's timeout.
We had hoped to end with less code. The list, the dry sweep and the door's guard made it about 500 lines more.

## What it does not cover

A pool whose workers have never begun is unknown, and so is a state before its worker has been granted a block. [A recovery](bugs/recovery-deletes-events-whose-handling-it-has-undone.md) can take a reader back to events that are gone.

These were seen in an independent test, and stay. None deletes what an operator has not asked for.

- After a seek to a time that is still to come, a trim of events that the group will never read needs `force`.
- A trim with no stamp that was refused needs a stamp the next time, since it could be a late copy.
- With a set down, a guard that needs it fails, and `force` goes on.
- By reading, a worker of 0.7.0 refuses a first snapshot that a newer one left unfinished, until a newer one has held the block.

## Test

`TestNoReaderIsPassedUnlessACommandIsForced` in `internal/testing/nodesim` runs real nodes and Go workers through random seeks, rules, trims, resizes, new states, takeovers and the upgrade to version 8. It fails on 0.7.0. CI runs four seeds.

Its first form passed 40 seeds, and an independent test then found six bugs. It had one storage set, never resized the group whose consumer keeps its own position, never undid a seek, and had a state that no handler could change. It now does all four.
The random simulation sends its rules and some of its trims unforced first, so that the door's guard meets faults.
