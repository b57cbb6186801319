# A history that version 3 had given up returned at the first start

## Found by

A trial on real processes, which [three designs](../epochs.md#a-history-that-an-earlier-release-gave-up) had failed to end.

## How it showed

Two servers were vouched for on old disks under b4c77bc, and confirmed an append. All three were then started on this program. The third's snapshot replaced the others'
logs. If the histories had the same terms, they mixed.

## Cause

Such a vouch left no trace, and the folders look as they do when one server lags and another's disk has gone back. We had concluded that the servers must
copy, since that is right in the second case. But they can also wait.

## Fix

`consensus/earlier.go` guards a log that has taken no commit since version 3. Each of the designs that were given up covered half of the cases, so it has two rules.
Where the logs overlap, a server compares the bytes of its last committed entry before it heeds another. Where they do not, it takes a snapshot only once a
majority has applied that far. A commit of the kept history is on a majority, and one of the lost history is not. The status says which folder to empty.

## Cost

If one server lags and another's disk has gone back at just that start, the operator must empty one of the two. [Four cases](history-of-version-3-passes-uncompared.md) still got past these rules.

## Test

`TestAHistoryThatVersion3GaveUpStaysOutOfTheFirstStart` and `TestAServerThatLagsAtVersion3TakesTheOthersSnapshot` in `internal/authority/consensus`.
