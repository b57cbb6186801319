# A witness that survived did not protect the last append

## Found by

An independent test of recovery, on real processes.

## How it showed

Two of three servers confirmed an append and were killed at once. One started on an empty folder with its witness, and the other on an old disk
without one. The cluster was healthy, and gave the number to another event.

## Cause

A recovery waited only for what a witness knew to be committed. The witness learns of a commit with the next write, and so not of the last.

## Fix

A report now names the last entry that its sender has acknowledged, if a witness can tell. If no log has that entry, and the servers that
had it or have no witness are a majority, the recovery waits for the right disk or a vouch.

That rule alone would often wait for nothing after a leader's folder is emptied, since a leader that is cut off has entries that nobody else has.
So a leader also writes each commit to its witness before anyone can learn of it, and only those entries count for its own term.
That write alone was not enough: a follower learns of a commit after the client does, and the witness that survives may be the follower's.

## Cost

The leader makes one more write of 20 bytes to memory for each advance of the commit index. The witness has a third line, and a report uses two more
of a message's numbers. Earlier releases ignore both, so there is no new cluster version, but a server of b4c77bc neither reports nor waits.

The cluster can need a vouch where nothing was lost. That takes a server that loses its disk but not its witness, with an entry that no other has, while
enough others to make a majority with it reboot. The disks and witnesses are then the same as after the loss.

The simulation met this at seed 8800856, in about one run of 60, and waited for a vouch that its operator never gave. That operator
now vouches when the status gives this reason and only a minority of the disks is bad. The checker still allows no loss there.

## Test

`TestOneWitnessProtectsTheLastCommit` and `TestRecoveryDoesWithoutWhatALeaderNeverCommitted` in `internal/authority/consensus`.
`models/unsure.pml` finds the loss with `NO_VOW`.
