# A recovery did not hear a server that had been removed and added again

## Found by

An independent test of the fix for [old disks that bring back old members](two-old-disks-of-five-bring-back-the-old-members.md), on real processes.

## How it showed

Servers 2 and 3 were removed, and later added again with the same ids. After a power cut, server 1 started on a disk from between the
two changes. It led alone and confirmed numbers again, though its config listed all three.

## Cause

A recovery does without a listed server that it knows to have been removed. An old disk cannot know that the id has come back.

## Fix

A removal retires the id, and `member add` refuses a retired one. Only a retired id is excused from a config's list, and not while
that server is itself recovering and in contact. Ids are retired only once the cluster has had a leader that keeps this rule. That leader also
retires the ids that earlier releases removed, so a disk that only an earlier release has written excuses nobody in a config.

The first attempt allowed the id again, and waited for every listed server. That is safe too, but one stale config then keeps the
cluster down after any power cut. The second let only sure servers retire ids, which hung after a power cut just after a removal.

A leader of an earlier release still accepts a retired id, during a rolling upgrade or after one is undone.
That [was fixed later](earlier-leader-adds-a-retired-id-again.md).

A later test found [a second way](old-disk-retires-live-members.md), which is fixed.

## Cost

A server that was removed needs a new id to join again. The roster has one more entry. If all machines reboot before the upgraded
cluster has had a leader, the recovery waits for removed servers that configs list.

## Test

`TestRemovedIDIsNotAddedAgain` and `TestRecoveryWaitsForAServerThatAnEarlierReleaseRemoved` in `internal/authority/consensus`.
`TestRandomFaults` still adds removed ids again, as an earlier release would.
