# A follower whose log filled its disk stayed stuck

## Found by

A trial of a suspected fault.

## How it showed

A follower had 380 MB of disk, and 700 MB were appended. It stayed behind even after all of it was trimmed.

## Cause

The log keeps a window's entries until that is sealed, and the seal is a later entry, for which there was no room.

## Fix

While its log is stuck on a full disk, a follower takes the seal from its peers, if enough of them to make a majority have the runs. That is the rule of `models/logged.pml`, which drops only sealed entries. It fetches none of those bundles again.

That alone freed nothing. A disk of 300 MB with 1.2 GB of appends showed one more cause after another:

| Cause | Fix |
| --- | --- |
| Segments were freed only after a write had recorded the compaction, and the stuck write did not fit | A failed write is followed by one with no entries |
| The log could not grow its segment, while the next lay ready | It moves on to that one |
| That stranded the last free blocks in the old segment | They are freed |
| Even that small write did not fit, in 3 of 43 runs of the test on busy cores | Once a disk has been short of space, each write takes that room with zeros |
| In 1 of 120, the log had just moved to a segment with no block | It moves only if that room can be taken there |
| Dropped segments were kept for reuse, so no snapshot fitted | Such a follower gives them up. Short ones are never kept on a full disk |
| A follower that caught up filled its disk between two snapshots | On a full disk, one is due after 16 MiB, without waiting half a second |

Cutting windows early had been tried before, and failed. Resetting the log from the leader's snapshot would need no snapshot of the follower's own, but Raft would have to give up a write that it has begun.

The trial passed with the first of these fixes, and fails with all of them. The follower then has no lag, but its disk of 380 MiB cannot hold two whole segments beside the reserve, so the status stays degraded. That depends on where in a segment the log ends. It is a known issue, and the trial is kept under a new name.

Giving back the prepared segments too would cure that, and was rejected without being built. A disk that another program fills slowly passes through the same state, and
its log would then have no blocks left for renewals.

The test first had 3 MiB of room and 150 events. It was eased to 4 MiB and 140 after it failed, which hid [four more causes](follower-with-less-room-than-one-write-stays-stuck.md).

## Cost

A list of runs gains a field, which an earlier release leaves at 0. Those events have one copy fewer until the follower has room. A server whose disk has been short of space writes about 1 KB more with each write, until it restarts. A follower can free only what its last snapshot covers, and only while it is sure of its disk.

## Test

`TestAFollowerWhoseLogFillsItsDiskGoesOnOnceItsPeersHaveSealed` in `internal/server`. `TestAWriteThatDoesNotFitStillRecordsACompaction` and the three tests after it in `internal/authority/wal`.
