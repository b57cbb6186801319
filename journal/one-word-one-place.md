# One word for each idea, and one place for each piece

Storage sets were built in many packages at once. A search for repeated lines, `deadcode`, and a count of each exported name's
uses then showed what stood twice and what was left over. None of the changes below alters behaviour or a format.

| Was | Is |
| --- | --- |
| Four broadcast signals, and a send that never blocks written out a dozen times | `internal/wake` |
| A redial loop in the door and one in storage | `transport.Redial` |
| A decoder of varints for runs | `varint.Reader`, which took over its shortcut for numbers of one byte |
| The catalog's marks, and the services `Repair` and `History` | Gone with the store that used them. `deadcode` missed the marks, and the count of uses found them |
| The beat of doors and servers, a door's bytes in flight and its link's backlog, its rounds and its bundles' spacing, idle ticks and the tick's cap | One of each pair is derived from the other |
| *gather*, in five meanings | A pool's *warm-up*, the *lingering* of renewals and appends, and plain names |
| Three types named `link` | A door's `link`, consensus's `sender`, the client's `connection` |
| The holder's `term`; *stir*, *lull*, *sick*, *prompt*; a second *strain* | `validity`; `noteChurn`, `debounce`, *unfit*, *ready*; `applyLoad` |

## What was left, and why

- The client's signals take no lock of their own, since a second lock would add to every append. Hence `wake.GuardedSignal`.
- Consensus keeps its own redial loop. A message from the peer cuts its pause short, because a frozen clock would never end it.
- The snapshot's decoder checks a bound with each number, and names the block that failed. The parsers of `wire` are on the path of every append.
- A server's conditions were not merged into one scale of health. Each answers another question: whether it may vote (*unsure*), should lead
  (*unfit*), can be heard (*alive*), or can answer a query at once (*ready*).
- `state.Machine` still has over 200 methods, in files by job. Nearly all read several of its tables, so they would have to be passed the machine anyway.

One planted bug applied but no longer compiled, so it could show nothing. CI now compiles them all.

The two simulations and the lab moved under `internal/testing/`, so that the folders tell the product from what checks it.

## The second pass: packages by job

Three packages had each come to do several jobs, and every part of them reached the others through one large type. No change
below alters behaviour, a format or the public API. The counts are of methods, and of files.

| Was | Is |
| --- | --- |
| `door`, whose parts all held the `Door` | `door` imports `bundler`, which imports `upstream`. That reports back through four events |
| `Replica`, 130 | 71. Readers are in `query`, and storage nodes in `controller`. Each names what it needs of the replica in an interface |
| A storage node imported `replica`, for its disk reserve and metrics | `storage/monitor` |
| A read went from `query` back through the replica to reach a storage node | `query` asks `controller.Nodes` itself |
| `storage.set`, 131 | 95, beside an `archiver`, a `repairer` and a `peerWatcher`, each with its own state |
| 28 source files and 21 test files above the README | 12 and 2. The client's lock, timers and connection are in `client/driver`, and its tests in `testing/client` |
| A server was *stalled* or *behind* | *Behind*. Nothing outside consensus told the two apart |

| Private word | Usual word |
| --- | --- |
| census | recovery, as in Viewstamped Replication |
| steward, caretaker, standing | controller, monitor, Raft view |
| brake, flying, patience, most and least | throttle, in flight, timeout, max and min |
| handicap, lineage, agenda, shun, strained | the leader's overhead, incarnations, schedule, avoid, overloaded |

*Vouch* is now only the operator's command, *verdict* a ledger's record, *follower* Raft's, *feed* the consumers', *slot* a group of
shards and *lane* a queue of the leader's. Their other meanings became *covers*, *rating*, *tailing*, *updating the ledger*, an id or
a bucket, and *queue*.

### What the second pass left, and why

- *Ballast* is what other databases call such a file, and it is the file's name on disk.
- *Window* keeps a second meaning in the client, because `ErrWindowFull` is public, and a send window is the usual term.
  `KeyVerdict` keeps its name in the protocol between nodes.
- A server still has five conditions, since each decides something else. *Unsure* keeps it from voting, *behind* from answering,
  and *unfit* from leading. *Lagging* only steers reads, and comes within 30 ms, while *slow* takes seconds and moves leadership.
  They do not nest, so one scale would have to drop one of those decisions.
- `consensus.Core` has 97 methods, and a smaller type for each job around it. What remains on it steps Raft, and needs the log and the peers together.
- `query.Tailers` and `query.Watchers` both wake readers, and were not merged. The first is asked about every append, on several
  goroutines, and mostly takes no lock. The second looks up names under the state machine's lock, which only commands can afford.
- A storage node still asks the server for streams' trims in the middle of that server's call. Ending that changes the protocol between nodes.
- The door's tests stay in `door`, since they go through a client's connection. So `bundler` and `upstream` export a few limits for them.

One test patches the source by its text to build a later release, and `-short` leaves it out. It was the only one that the renames
broke. After a rename, run `TestRollingUpgrade` and `scripts/plant-bugs.sh --build`.

## The third pass

New private words had come in with the fixes, and some old ones had come back. To find them, we listed each word that identifiers use
and the manual does not, and read the unfamiliar ones in place.

| Private word | Usual word |
| --- | --- |
| mend | repair or fix. Rebuilding a run from the sound parts of several copies is *reassemble* |
| census, charter, vow, chase | expected servers, founding info, last acknowledged entry, lag sample |
| crawl, conviction, wary, heir | slow link, enough evidence, probation, successor |
| hollow, cramped, hindmost, glance, hasten | sparse, short of room, furthest behind, view, renew soon |
| detour, shun, worn | side renewal, back-off, needs a new key |
| deal, bar | assign, revoke a certificate |

The last two changed in the manual, and *deal* in the commands' help too. Their identifiers stay, since they run through many
packages and the protocol between nodes. The architecture defines them. *Door*, *vouch* and *witness* are in released commands, flags or
metrics, so they stay as well.

We also reworded two refusals in `state`, and took that back. A session keeps its refusals in the replicated state until the worker has
acknowledged them, so their text is part of a rule of apply. Servers of two releases would have differed during a rolling upgrade.
