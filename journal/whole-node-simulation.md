# Simulating the whole node

## Problem

100,000 seeds of `internal/testing/sim` passed, and release 59b2783 still had faults of identity, late commands, restores and feeds. That simulation has
stand-ins for the door and the replica, and no store or transport, so no seed could have found them. The event path was about to be rebuilt.

`internal/testing/nodesim` runs what is shipped: servers, storage nodes, gateways, the Go client and HTTP, with TLS in some seeds. It knows a node's insides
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

That check follows only a call that the scheduler has seen under way. One story, run by hand on a busy machine with no `GOMAXPROCS=1`, skipped 84 s at its start, as it would if the end of a write had
been missed. We could not repeat that in 24 million writes, so the cause is inferred from the runtime's source. Time now stands still by a flag of its own while the story is written.

The product's own randomness is not passed in. The order of goroutines, maps and `select` is free anyway, so it would not make a seed replay.
The price is that a failure may not come back, so each prints its whole story. `internal/testing/sim` stayed for that reason, until [the search was widened](wider-search.md).

## What is checked

Each answer is held at once against all that was sent: bytes, gaps, whole batches, freshness, deletions that nobody asked for, and revoked keys. The order of all calls
goes to driftlab's checker. Once the faults end, every worker, reader and operator must finish within 75 s, and every server must hold everything.
Each seed draws only some kinds of fault, and faults tend to follow an operator's command closely.

## Making it bite

With only the servers' own set, 2,751 seeds found nothing. It now has up to three more sets of 3 or 5 nodes, which an operator adds, changes, drains and removes. A minority of each set may be harmed at once.
Four more things were needed:

- A node may have a fault at the moment that it logs something, most of all a change of members. Clusters shrink to one server.
- The log can be applied 1 KiB at a time. A small log used to replay in one step, so no state was ever half replayed.
- Some runs keep all faults to storage nodes, a few of them under 64 MiB of load. There no lease may lapse, which is promise 8. Processor time is free in virtual time, so this covers queues and not starvation.
- Some runs end beyond the fault model: every server's log goes back, or [events leave every disk](accepting-a-loss.md).

## Bugs that it found

| Bug | Seen as | Fix |
| --- | --- | --- |
| A storage node that was stopping answered "context canceled" | A client's read failed, though other nodes could answer | It hangs up, and the server asks another |
| One failed retention sweep stayed in a storage node's report once the rules were gone | The cluster was degraded for good | The leader clears it |
| A storage node that kept running while the servers' logs went back served their lost history | A feed had events that the stream did not | A page ends at the asker's latest verdict, and a node checks an older verdict's digest. Refusing every such verdict was tried first, and failed servers that were merely behind |
| A pooled connection from before a node's power cut stayed silent | `verify` failed seconds after the node was back | A connection that was idle for 2 s is not used again |
| A node that had not checked a run counted as incomplete until it had copied it | The status was degraded at every seal, in 9 of 34 seeds | Health counts the window's bundles. A change of members still needs the run |
| The leader held a node's last report against what was due now. After a power cut the next poll hangs for 1 s, which is all the grace that there is | A whole node "is copying" 1.1 to 1.3 s after a power cut. The cause is inferred from that timing, since 200 replays did not show it again | A report is held against what was due when it was asked for, unless the node has restarted since. A longer grace would have hidden nodes that do lack events |
| A node kept only 8 sealed windows whose runs it lacked, however small. A backlog of 125 was sealed faster than it could sync their runs | A node with no fault dropped bundles, and then rightly "is copying" | Windows of up to 256 KiB have their own bound of 256, unless the disk is short or an erasure is under way |
| A folder's label was not synced if its maker was killed | After a later power cut the node refused its own folder | Every start syncs it |

## Planted bugs

Each patch in `scripts/bugs` was searched from seed 1, with no story written for it. The figure is the first seed that failed, in one search.

| Undone fix or planted bug | Seed | Seen as |
| --- | --- | --- |
| `any-server-answers` | 2 | Only indirectly: a server took itself for a clone |
| `client-any-cluster` | 13 | A removal reached the strange cluster |
| `floor-from-backup` | 1 | A token was granted again after a second restore |
| `late-command` | 95 | A removed rule came back |
| `read-ends-in-batch` | 10 | A read ended inside a batch |
| `position-any-prefix` | 1 | The position was taken |
| `feed-silent-at-first` | 19 | A gap that was not reported |
| `repeat-ignores-cursor`, `door-first-results` | 1, 1 | Another cursor was confirmed |
| `run-not-synced`, `bundle-not-synced` | 2, 4 | History that no node had |
| `stripe-short-read` | 7 | Nodes never caught up |
| `half-replayed` | 1 | Events were deleted that nobody had asked to delete |
| `runs-past-the-log` | 70 | The cluster did not serve its old log's events |
| `one-receipt`, `log-dropped-early`, `change-ends-early` | 17, 1, 20 | History that no node had |
| `feed-passes-move`, `append-to-former-set` | 4, 4 | A feed out of order |
| `former-set-forgotten` | 1 | Reads never ended |
| `removal-not-recorded` | 99 | The survivor of two voters waited for the removed one. The seed shows it in about one run of 30 |

Out of its reach are the faults that lie in the command line or a real file system: hard links, a folder copied over another, an unmounted archive, `enroll`, and the feed's
position file. It makes no clones, and has no gRPC.

## Coverage and cost

96 seeds covered these shares of the statements:

| door | replica | consensus | storage | plan | window | run | bundlelog | catalog | archive | sets | transport | wal | state | holder | client | backup | server | web |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 84 | 91 | 91 | 89 | 97 | 88 | 88 | 74 | 75 | 43 | 78 | 91 | 79 | 82 | 90 | 79 | 58 | 71 | 38 |

Much of the archive is S3, for which a folder stands in. A seed is 10 to 40 s of virtual time, and ten cores of a busy machine ran 3 to 5 a second.

## The exact simulation

`internal/testing/sim` runs the cores of set 0: the doors' pipeline, the leader's decisions and the nodes' planner, with sorting, checking, copying and dropping. Its disks hold only names.
Each new verdict, seal, drop and change of members is held against them. Its 400 seeds catch `one-receipt`, `any-window`, `change-not-joint`, `change-ends-early` and `log-dropped-early`.
They miss `old-receipt`, since a bundle nearly always reaches every node, so that has a story.

The world in the tests of `consensus` stays. Over 60 stories that look inside the core run in it, and its random test has the seeds that once wedged two voters.
