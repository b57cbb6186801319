# A history that version 3 had given up could pass without being compared

## Found by

One way was a known issue. Writing `models/earlier.pml`, which tries every start on such logs, showed three more.

## How it showed

| The start | What happened | The rule now |
| --- | --- | --- |
| One log ends just where another begins, in the same term | Raft joined them, so one server had another state | Such a server takes only a later snapshot from the other, and they exchange no votes |
| The given-up log is long, and its snapshot is of an earlier term than the others' entries | They counted as having applied that far, and the snapshot replaced their logs | Both the index and the term must be reached |
| The entries that differ are not known to be committed | They were not compared, and had the same term | They are compared too |
| One of five servers lags, and nobody leads | In the model it copies the given-up snapshot, on the word of two servers that ignore its source | Only a leader's snapshot is taken |

## Cause

We had argued that the first case can only be allowed or refused, and that refusing would make operators empty sound servers. But a server that cannot be compared need not be trusted or refused: its state can be replaced.
We had also feared that no leader could be elected if all logs ended at a snapshot. Those servers can compare the snapshots' digests.

## Fix

The rules are in `consensus/earlier.go`. The model leaves out entries with no data, which are equal in any history, so the upgrade steps still say to empty a server that has been away since such a vouch.

## Cost

If a third server is dead, and only one of the other two logs ends at a snapshot, the first start on data of version 3 elects no leader.

## Test

`TestAGivenUpHistoryThatEndsAtTheOthersSnapshotIsNotContinued`, `TestUncommittedEntriesOfVersion3AreComparedToo` and `TestAHistoryThatVersion3GaveUpStaysOutOfTheFirstStart` in `internal/authority/consensus` failed before.
The last case is only in the model. `TestLogsOfVersion3ThatEndAtASnapshotGoOn` has the ordinary starts.
