# A close reading of the event path

Storage sets, the poller and datagrams were built in one day. An independent review then read the code for faults that lose data, give a wrong
answer, leak, hang or grow without bound. Each suspicion got a test that had to fail before anything was changed.

**No lost event and no wrong answer was found.** What was found hangs, refuses or grows.

## What was found

| Fault | The test saw | Fix |
| --- | --- | --- |
| **Bundles with no verdict could fill the disks for good.** Nodes drop bundles as windows are sealed, and only appends that counted filled windows. Fenced, repeated and refused bundles weighed nothing, nor did those with only saves. Version 1 had cut by the log's bytes too | 512 MiB of fenced bundles ended no window, and nor did a pause | They weigh on the open window (`weighWaste`) |
| **Readers of a set on other nodes were refused past 64.** A question to a node counted among the reads that wait for object storage. So a slow archive, or one paused node, stopped the reads of every set | 185 of 512 reads at once failed | A fair queue for each set, with 128 at work (`admittedTo`) |
| A node that owed an answer still got its third of the reads, until each had waited 2 s | 4 of 12 went to it | The node with the fewest unanswered questions is asked first |
| **A large frame never crossed a slow link.** Bundles, ledgers and calls each gave up after 2 to 4 s without a whole frame, and began again. An event of 1 MiB needed 4 Mbit/s for its one connection | At 64 KiB/s: no receipt, no ledger, no read | Arriving bytes count as progress, and the receiver says so |
| **A storage node broke off a backup's export that was only waiting for its turn.** It asks the server for streams' first kept numbers, and waited 10 s. But the question lies behind bytes that the server takes at the pace of the backup, one set after another | A call whose caller was slow with one frame failed | A caller that takes frames sends pulses too |
| **A gateway never followed servers that a vouch had put back to an earlier term.** It took their leader for a deposed one. Version 1 had the same rule | No leader, for good | `door/rollback.go` |
| After a change of leader, a client with many sessions dropped most confirmations that came as datagrams. Each brought a new pass, and the second pushed out the one that the rest were sealed with | 2 of 10 were taken | One pass for each secret |
| A verdict's list of skipped appends was in no bound. A bundle with one empty event that counts and 16,384 that do not weighs 18 KiB and keeps 64 KiB at every voter | 16 MiB of lists ended no window | They count with the small bundles |
| A link that came up before its layout was stored sent nothing of what waited | The bundle never arrived | The next beat sends it |

## The choices

**Bundles with no verdict.** A verdict for each would have been simplest, but costs the voters memory for nothing, and a timer is against the design's rules.
So they only add weight. While a set is at its bound they add no windows, and nor does a pause: a set that cannot seal would otherwise get one every five seconds.
The first version also weighed bundles that were refused for naming an old window. With two windows' worth queued at the leader, those would have ended the windows
that the next ones named, and nothing would have counted. They need no further cut to be dropped, and so weigh nothing.

**Readers.** Raising 64 only moves the edge. Letting readers wait in the middle of a turn has no bound on memory, since each may hold half a page by then.
So a reader takes its place before its turn, when it holds nothing. Feeds, and streams that have lain in two such sets, share one more queue.
A reader that falls back from its server's own node has no place, and still meets the bound of 64.

**Slow links.** The first try counted a caller's own writes as progress. It failed: a full buffer wakes its writer only once much of it has drained.
Only the receiver knows that bytes arrive. A large request is now written beside the read that hears those signs.

**The earlier term.** Forgetting the term after some silence would also let a deposed leader back in, whose late results the door must ignore.
A majority voted in the later term. If a majority that is sure of its disks names an earlier one, on connections made since, nothing but a vouch explains it.

## The design's rules, and what keeps each

| Rule | Kept by |
| --- | --- |
| A bundle's name is never reused, and only the first copy of an append counts | `Pipeline.storeAnew`; `Machine.number`. A bundle may be decided twice, but a verdict only adds (`recordAppends`) |
| Bytes with no verdict go only once apply refuses them for good | `sets.Accepts` in `applyHeads`; `DropBelow` in `plan.forget`, which needs a current ledger |
| Verdicts stay until a majority has them, within a bound | `Machine.seal`; `ledger.hasRoom` |
| A node serves an index only when it is complete up to it | `set.sees`, `sharesHistory`, `layout.sources` and `Chain.Judge` |
| Receipts name incarnations | `sets.Majority`; `drawIncarnation` at each start and failed sync; `takeSteps` |
| A run is checked, and logs go only once it is sealed | `job.compare`; `planner.seal` and `planner.forget` |
| Apply refuses a set that no longer has the slot; a set is copied before it goes | `applyBundle`; `Copied` in `takeSteps`. Adopting a stream counts as a move (`adopt`) |
| Heads are proposed in order for each door and set | `Pipeline.submit`; `upstream.onTopology` for a new leader |
| Feeds and backups never skip a set | `feedPage.advance` and `beginRound`; `cutAll` |
| An erasure waits for every node, and covers bytes with no verdict | `sets.ErasureWaits`; `Log.Purge` and `erasure.floor` |

## Suspicions that were wrong

- A busy answer to a second copy whose first was stored. Every client takes busy to mean "send again unchanged", and settles a lost lease by asking.
- MinLZ's output might be larger than its input, which the Huffman reader would refuse. `TryEncode` returns nil then. `FuzzCodec` also shows that neither library writes past the room that a sort gives it.
- `crypto/tls` might give up after the poller's "nothing more has arrived". It keeps only errors that are not temporary.
- A reused segment might give an old record for a new one. The salt and the checksum of the body both rule that out.
- A short read might hide the end of a stream from an edge-triggered poller. The hang-up bit makes it read on.
- Adopted streams might change sets without the feed knowing. Adoption adds an entry to the slots' history.

## What is left

None of these was measured.

- A long call keeps 32 bytes for each stream that it has met, which is 320 MB on a storage node at 10 million shards.
- Each cut sends every door all extents, and each change of a set's state sends its nodes the names of all its archived runs. Both are coded in apply's goroutine.
  That matters only with thousands of either.
- While a set is at its bound, doors still store bundles that apply refuses. Only the disks' reserve stops that, and the bytes go once the set seals again.
- A node that has left a set keeps its files until an erasure or its operator removes them.
