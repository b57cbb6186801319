# A history that a vouch had given up replaced the new one

## Found by

An independent test of vouches, on real processes.

## How it showed

Servers 1 and 2 were vouched for on old disks while server 3 was down, and confirmed an append. After a power cut all three started.
The old history was back and the append was gone, or else there was no leader. It also took no power cut, as the new test showed.

## Cause

The new history went on from the old disks' term, which was lower than server 3's. To Raft and to a recovery, server 3 thus had the freshest log.
Entries that differ from committed ones are refused, but its log began at a later snapshot, which cannot be compared, and which replaced the others' logs.

## Fix

As a vouch takes effect, the term leaps by 2^20, or to the wall clock's [microseconds](repeated-vouches-outrun-the-clock.md) if that is more. The new history is then the fresher
one, and a server with the old one stops when it meets a leader, or takes its snapshot. A higher term is always safe, so a wrong clock harms nothing.
The clock matters only if the disks go back to before an earlier vouch too. Both histories have then leapt, and the later one wins if the clocks were about right.

Refusing the snapshot was the first idea. Nothing in a snapshot shows whether it goes on from a given entry, and the old history would still win elections.
For the same reason, this does not protect a history that began with a vouch under an earlier release. The two can then even mix: a stream had
the new history's event at number 2, and the old one's at 3 and 4.

## Cost

After a vouch, terms have 16 digits. No format changes.

## Test

`TestHistoryThatWasGivenUpNeverReplacesTheNewOne` in `internal/authority/consensus`.
The expected failure `leads/history-given-up-under-the-earlier-release-comes-back` shows what is left.

## Later

[Epochs](../epochs.md) replaced the leaps of terms and tokens, and end every session at a vouch. Their tests are in
`internal/testing/operations/recovery_test.go` and `internal/authority/consensus/history_test.go`.
