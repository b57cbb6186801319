# A close reading of backups, feeds and pacing

Incremental backups, payloads that bypass the servers, pages that are fetched ahead, and the pacing of clients were all built at the same time. An independent review
then read every change to the product since 8c0eb19, other than moves and renames. Each fault below has a test that failed before the fix.

## What was found

| Fault | The test saw | Fix |
| --- | --- | --- |
| **A feed skipped events on a cluster of 3835a9c.** The client joins pages that wait, and counted only packed events. That release packs none, so only the last page's events were kept | Event 9 came in place of event 5 | Both forms count. Such a server cannot confirm an early page, so it is asked for none |
| **A prune could damage every backup that it kept.** It checked a rewritten run only after storing it, and left it there if the check failed. Backups prefer the newer run, and the next prune deleted the sound one | After one wrong byte in the scratch file or in the repository, the newest backup did not restore | The run is checked before it is stored too, and is deleted if it reads back damaged |
| **Erased events stayed in a versioned bucket.** A restored cluster has had no erasure, so a prune that kept only its backups deleted no old versions | The event's bytes were in an old version | A backup's manifest inherits the fact of an erasure from the last backup in the repository |
| **A client's packets stayed spaced for good.** Only a door's word on how long it held an append narrowed the spacing, and a door with fewer than 256 connections gives none | Appends still waited once the crowd had gone | An ack that comes without that word ends the pacing |
| A backward step of a door's clock counted as debt in a throttle, and so stopped that door's appends for as long as the step or the backlog lasted | A queue that had sent nothing waited | Time that runs backward counts as none |
| Adding a set over HTTP with no stamp was refused after any earlier command about sets, even a refused one | An older test failed on every run | It needs a stamp only while some set of storage nodes is drained or removed, since only then can it undo anything |

A search found one more, in which a prune left a slow backup listed as damaged, and then a fault in its first fix. Both are in [incremental-backups](incremental-backups.md#what-the-tests-found).

## The choices

**The damaged rewrite.** A prune could instead verify every replacement before it deletes what that replaces. That would also cover a prune that is killed between storing a run and reading it back,
but the sweep would have to decide between two runs by their contents, and today it reads only names. Deleting the damaged run is safe unless another prune has deleted the old one, so the prune looks first.

**The inherited erasure.** The prune could read the manifests that it is about to delete, but a second prune after an interruption would no longer have them. Always deleting an earlier chain's old versions
would take away the protection for which the bucket has them. An inherited erasure comes before all of the backup's own chain, so it marks no backup and rewrites no run.

## Read, with no fault found

- A reference to payloads is given only for a block of which the reader takes every event, so neither a prefix nor a trim can be passed by claiming it. A door claims only from nodes in its layout, and counts claims among unread pages.
- Pages that a server fetches ahead are history as stored. Trims, skips and keys apply when the feed asks, and again when an early page is confirmed.
- The purge of spare files, the sharing of one sync among installations, and the survey that nodes share.
- Ambiguous rules. Age and size both come from one function, and each limit of the combined rule is the longer one.
- The end of a replacement, the random wait between elections, `PageOptions.Position`, and restores into sets.

## What is left

- A prune that is killed just after the repository has stored a run wrongly leaves that run in use. Only `restore --check` finds it.
- A server that wakes from a long pause can answer `/readyz` with 200 on old heartbeats, until it has read the newer ones. The manual of 3835a9c promised about a second.
  This is known from the audit, whose fault `unequal-copies` restarts the paused node to avoid it. It was not reproduced here.
- No test in CI runs this client against the released servers. The test of the first fault hides the new fields from today's. One feed of 20,000 events was read from the released program by hand.
