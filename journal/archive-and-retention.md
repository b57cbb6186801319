# Object storage and retention

## Problem

Once a run is in object storage, that is its only copy. Leaders are deposed in the middle of uploads, commits
arrive late, a restarted server replays an older state, and the bucket can fail or lie.

## Decisions

- **A name is a content address.** It holds the checksum that vouches for all of the run. Two leaders that upload
  one name upload the same bytes.
- **Superseding is an order that never reverses:** wider, or as wide with fewer events. An object is deleted only
  when a committed run supersedes it. The obvious rule, "delete what the ledger does not list", lets a deposed
  leader delete its successor's upload.
- **The index stays on each server.** Bisecting a week's runs over S3 would take a dozen round trips or more. The file also
  makes the folder describe itself: a restart from a snapshot older than the upload sees no hole, and a replacement
  server that copies the folder copies no archived events. Fetching it from the object proves that this server can
  reach the bucket before it drops its copy.
- **A superseded object stays for a minute.** At first it went at once. In driftlab, servers then met deleted objects
  in the second before they fetched the new index.
- **Retention keeps no state.** Each sweep walks the indexes from the newest run back, so a new leader or a
  changed rule needs no special case. A size in the state machine would cost 8 bytes a shard, and still not say
  at which event the limit falls.
- **A run is rewritten when half of it is trimmed.** All rewrites of a run together then write less than it had.
- **A rewrite checks for room first.** Otherwise, on a nearly full disk, each sweep would take the log's reserve and then fail.
- **`verify` is a log entry,** so every server starts at the same index. Its digests are sums of hashes, which do not depend on
  the order of reading, and so not on how far a server has merged.

## Checks

- `crash_test.go` stops the disk after each write, sync, rename and removal of sealing, merging, reclaiming and
  archiving, then kills the process or cuts the power, and reads everything back with no peer.
- `archiving_test.go` has a bucket that is down, drops or shortens writes, or returns short or wrong bytes, and a deposed
  leader. The same story runs against SeaweedFS 4.18 under the tag `integration`.
- driftlab ran a binary built (by `go build -overlay`) with 256 KiB windows, merges of 4, a folder as archive and
  frequent snapshots: 64 s at 6,000 events/s with 12 faults (kills, power losses, a wipe, a rollback, a damaged run, a
  full disk, a pause), while a second writer's streams expired after 4 s. Sealing, merging, uploading, reclaiming and
  fetching all ran throughout. Seeds 1 and 2 passed, on a shared machine, and `verify` agreed at the end of each. A first run of seed 1
  kept every promise but left its last 1,846 events unconfirmed: the whole machine stood still for 35 s while
  another program exhausted its memory. The lab itself has no setting for any of this yet.
