# Simulating the whole node

## Problem

100,000 seeds of `internal/sim` passed, and release 59b2783 still had faults of identity, late commands, restores and feeds. That simulation has
stand-ins for the door and the replica, and no store or transport, so no seed could have found them. The event path was about to be rebuilt.

`internal/nodesim` runs what is shipped: `server.Start`, `server.StartGateway`, the Go client and HTTP, with TLS in some seeds. It knows a node's insides
only through a few thresholds. When events left the Raft log, four of its lines and an import had to change.

## Virtual time

| Option | Verdict |
| --- | --- |
| `testing/synctest` | The plan, dropped on reading its rules. A goroutine that waits for a mutex is not idle to it, so a slow sync under a contended lock would stop time for good. A pooled zstd coder would also carry channels from one bubble to the next |
| The same, with disks that take no time | Leaves no moment between a write and its sync, and no hung disk |
| A patched Go runtime | Could replay exactly, but `go test` alone would not run it |
| **One thread, and a queue of events that moves on when `runtime/metrics` counts no runnable goroutine** | Chosen. All time already went through `internal/clock` |

So any goroutine can be held up anywhere, even at a reading of the clock. A killed process is one that is paused for good, so none of its code cleans up.
Each seed has an operating system process of its own, which disposes of those goroutines and turns a panic into one failed seed.

Two things went wrong. A CPU profile's goroutine stays in a system call, and stops time. And the runtime takes a goroutine that returns from a system call out of one
count before it enters the other: 6 of 117 seeds, all of them writing certificates, skipped ahead by an hour. After a system call the scheduler now reads
every goroutine's state, and 498 seeds of 498 passed.

The product's own randomness is not passed in. The order of goroutines, maps and `select` is free anyway, so it would not make a seed replay.
The price is that a failure may not come back, so each prints its whole story. `internal/sim` and the world of `consensus` stay: they replay exactly,
many stories run in them, and only the second has a cluster of two voters.

## What is checked

Each answer is held at once against all that was sent: bytes, gaps, whole batches, freshness, deletions that nobody asked for, and revoked keys. The order of all calls
goes to driftlab's checker. Once the faults end, every worker, reader and operator must finish within 75 s, and every server must hold everything.
Each seed draws only some kinds of fault, and faults tend to follow an operator's command closely.

## What it finds

Each patch in `scripts/bugs` was searched from seed 1, with no story written for it. The figure is the first seed that failed, in one search.
Those marked * were searched after events had left the Raft log, and the others before.

| Undone fix or planted bug | Seed | Seen as |
| --- | --- | --- |
| `any-server-answers` | 133 | Only indirectly: a server took itself for a clone. No vote was seen to be miscounted |
| `client-any-cluster` | 71 | A trim reached the strange cluster |
| `floor-from-backup` | 1 | A token was granted again after a second restore |
| `late-command` | 16 | A pool's old setting came back |
| `read-ends-in-batch` | 46 | A read ended inside a batch. It had survived 108 seeds, until one stream got most large events and a slow reader |
| `position-any-prefix` | 4 | The position was taken |
| `feed-silent-at-first` | 16 | A gap that was not reported |
| `repeat-ignores-cursor` | 1 | Another cursor was confirmed |
| `door-first-results` | 30 | A worker could not stop |
| `run-not-synced` | 2 | History that no server had |
| `bundle-not-synced` * | 5 | The same |
| `stripe-short-read` | 1 | Servers never caught up |
| `removal-not-recorded` * | none of 285 | A first patch, which left a removed leader unable to confirm, survived 331. The tests of `consensus` catch it |
| `half-replayed` | none of 197 | Probably because a small log replays in one step. The tests of `replica` catch it |
| `runs-past-the-log` | none of 103 | It takes a false vouch, or several logs that go back together. This operator tells the truth, and one disk is harmed at a time |

Out of its reach are the faults that lie in the command line or a real file system: hard links, a folder copied over another, an unmounted archive, `enroll`, and the feed's
position file. It makes no clones, and has neither gRPC nor storage sets other than the servers' own.

## Coverage and cost

96 seeds covered these shares of the statements, after events had left the Raft log:

| door | replica | consensus | storage | bundlelog | run | catalog | archive | transport | wal | state | holder | client | dial | backup | server | web |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 89 | 93 | 91 | 86 | 93 | 87 | 69 | 47 | 90 | 86 | 85 | 92 | 84 | 77 | 59 | 58 | 47 |

Much of the archive is S3, for which a folder stands in. A seed is 10 to 30 s of virtual time and about 1 s of a core: eight cores of a very busy machine ran 6 to 9 a second.

On the product as it stands, the search has found no bug: about 1,000 seeds passed before events left the Raft log, and 1,751 after.
