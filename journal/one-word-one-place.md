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
