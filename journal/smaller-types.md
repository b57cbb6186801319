# Smaller types, and the counts of release 0.7.0

## The problem

A review of daddc1d4 found small files that hid large types. `state.Machine` had 392 methods and `Replica` 149, and they had grown to 415 and 155 when this work began.
Any of them could touch any field, so a reader could rule nothing out.

## What moved

A small program listed the fields that each method reaches, through all its calls. That showed which methods belong together.

| From | To | What the type owns or rules out |
| --- | --- | --- |
| `Machine` | `loader` | The decoder. Only it reads a snapshot, so a running machine has no method that skips the invariants in that way |
| | `Restore` | The changes that are made outside the log, before a cluster is founded |
| | `Survey` | What package `balance` reads |
| | The embedded parts, such as `poolTable` and `keyring` | Methods that need only that part |
| `Replica` | `inquiry` | The wait for other nodes after a start, with [a pure rule](judging-once.md) |
| | `memory` | The record of tokens and leases |
| | `space`, `lastBarrier`, `doors`, `verification` | The free bytes, the last barrier, the table of doors and one digest |

**The first try was only half honest.** It brought `Machine` to 353, but mostly by moving methods to embedded parts, through which a `Machine` still has them.
Counted with those parts it had 534, against 523 at daddc1d4. Moving every reader of a snapshot to `loader` brought that to 507.

A backup's eight methods stayed with `Replica`. They share its lock with apply, so a type of their own would hold a pointer to it and own nothing.

## Dead code and version checks

A search for functions that nothing names found two: `TokenFirst`, and `Network.ProgramOf` with a table that each handshake filled.

Outside `state`, three checks of a version below 7 are left, and each is needed. `firstEpoch` and `Node.runLocked` run while older data is opened.
`wire.AllowSubjects` keeps a new client from sending a subject to a cluster that has none.

## Duplicates

A search for six equal lines, without generated code, tests and imports, found five pairs among its first hundred. None was worth a function: two examples that must each be
whole, two probes of the audit that dial, and three pairs of starts or lookups that differ in the next line.
Reading found a shorter one, which was written ten times: replacing a file with given bytes. It is now `disk.WriteFile`.

`knownbugs` had four harnesses of 1,412 lines, and has one of 899. One had no trial left, and two set up the same cluster with TLS, in Go and in Python.
The Go trials now have the Python harness do that. Moving the trials to `testing/operations` was the other option. But they need root, namespaces and earlier releases, and `go test` must need only Go.

## The counts

"Now" is the commit "storage, docs, journal: list a lost merge of objects, and give the archive's figures at full size". The review did not give its commands, so its figures are in brackets where ours differ.

| | daddc1d4 | Now |
| --- | --- | --- |
| Product lines of Go | 118,351 (118,260) | 132,230 |
| Methods of `state.Machine` | 392 | 350 |
| The same, with its embedded parts | 523 | 516 |
| Of `holder.Core` | 161 | 109 |
| Of `Replica` | 149 | 134 |
| Of `storage.set` | 145 | 172 |
| Numeric constants | 1,484 (1,518) | 1,663 |
| Ways to slow a writer | 13 | 11 |
| Routes of a renewal | 5 | 5 |
| Causes for a leader to give way | 6 | 6 |
| A server's files against old disks | 6 | 6 |
| Lines for accepting a loss | 3,970 (3,989) | 4,050 |
| Go files in the root, with tests | 35 | 22 |
| Words of `docs/`, as the review counted | 55,705 | 54,576 |
| Words of the README and `docs/`, without the pages on older releases | 51,423 | 47,952 |
| Words of the README | 3,161 | 881 |
| Terms in the glossary | 88 | 28 |

So the three types that the review named are smaller, while the product has grown by a ninth, and `storage.set` by nearly a fifth.
The manual had grown to 56,968 words before it was shortened, and [its entry](manual.md#shortening-it-by-structure) says what bounds it.

```sh
product() { (ls *.go; find internal -name '*.go' ! -path '*/testing/*' ! -path '*/pb/*') | grep -v _test.go; }
methods() { cat $(product | grep "^internal/$1/[^/]*$") | grep -cE "^func \((\w+ )?\*?$2\) "; }
product | xargs cat | wc -l
methods authority/state Machine; methods client/holder Core; methods authority/replica Replica; methods storage set
methods authority/state '(Machine|step|streams|sessionTable|poolTable|waitLists|keyring|ruleBook|setTable|logNotes|epochBook|leaseWait|lossLists)'
product | xargs awk '/^\t*const \(/ {c=1; next} c && /^\t*\)/ {c=0} (c || /^\t*const /) && sub(/^[^=\/]*= /, "") && !/^["`]/ {
  sub(/\/\/.*/, ""); if (/[0-9]|time\./) n += split($0, a, ", ")} END {print n}'
product | grep -E 'salvage|loss|stand_in|abandoned_remote' | grep -vE 'pathloss|client/' | xargs cat | wc -l
cat README.md docs/known-issues.md docs/{guide,operate,reference,internals}/*.md | wc -w
```

Four rows were counted by reading:

- **Slowing a writer.** The client has the credit, the pause, gathering while an answer is overdue, its buffer and the path's window. The door has refusal, tiny events, the brake and the key's meter. The leader has the lanes and the ledger.
- **Renewals** go by the connection, the path, a datagram to another door, a side connection or a relay. One schedule now chooses between the client's own door and another, but all five carry them.
- **Causes** are the rows of `health/lead.go`.
- **Files** are `witness`, `incarnations`, `unwitnessed`, `members`, `acknowledged` and `recovery`.
