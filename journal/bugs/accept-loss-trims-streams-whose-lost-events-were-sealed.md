# `set accept-loss` deleted intact events if the lost ones were sealed

## Found by

An independent test of the repairs, on real processes.

## How it showed

One lost run, object or block cost each of its streams all earlier events, such as a week in the archive. So did lost bundles in two windows. A returning node's parts of a lost object were given up too.

## Cause

A gap was a mark under each number, which only a bundle could hold. In a run, a trimmed span meant that all before it was trimmed.

## Fix

A run can have a **gap span**: a trimmed span that says nothing of earlier events. It takes a few bytes however many events it stands for. Reads, feeds, backups and `verify` treat it like the marks.

- A lost run gets a stand-in with such spans. If later bundles may have held some of the gap, its last number is marked in the last of them, so that every feed meets it.
- A damaged run or a lost object still has its index. Each node writes it again, with gaps for the events that no node can read, and fetches the others from its peers. The result has fewer events, so it supersedes the object. Its blocks end where they did, so if nothing was lost it has the same name. At first it was never uploaded if the lost object was the only one, since an upload demanded a committed run. The marker now does for such a run.
- A node with parts of a lost object learns from the index that they are of this history, and serves them.

Nobody knows which of several lost pieces held which numbers. A chain of backups that has some of those pieces may therefore not fit the gap, and the next backup then begins a new chain. At first it also did so if a backup taken at the same time ended inside one of its runs, which the simulation found with seed 5179.

A stream is still trimmed if it has no readable event before the lost ones, which deletes nothing. Where no gap can be left, the command [is now refused](lost-run-of-a-moved-stream-deletes-its-earlier-events.md).

## Cost

A new kind of span, from version 4 of the cluster. The first backup after a loss may be a full one. A feed that starts at the beginning meets the gap, where it used to start after the trim.

## Test

`TestALostRunCostsItsStreamsNoEarlierEvent`, `TestALostObjectCostsItsStreamsNoEarlierEvent`, `TestABlockThatIsDamagedEverywhereCostsItsStreamNoEarlierEvent` and `TestAReturningNodesPartOfALostObjectIsSaved` in `internal/server`.
