# With two of three folders empty, the cluster went on from a stale log

## Found by

An independent test of the servers, on real processes.

## How it showed

Servers 1 and 2 confirmed appends while server 3 was stopped. After a reboot they started on empty folders. The cluster said
that it was healthy, the appends were gone, and their numbers were confirmed again.

## Cause

A recovery refused to end only if every voter had lost writes. A majority is enough to have committed what the rest never saw.
Also, a server whose witness knew of a later commit kept that to itself, and the others elected a leader without it.

## Fix

A recovery copies the freshest log, and then does not end if a majority of the voters have lost writes, under any membership that
can be in force. Reports carry the last commit that the sender's witness knew of, and the log must hold each voter's.

That rule alone would stop a cluster whose third disk has everything. So the witness also keeps the log's last entry, and a
server whose log is that fresh again no longer counts as having lost writes. The commit index would not do for this, since it
reaches the disk only with the next write. The model broke a first form of this: a candidate and its voter were both wiped
before either had an entry of the term, and the term was won twice. So the witness keeps the term as well.

Disks that go back to an earlier copy and lose their witnesses show no sign of it. If all that hold a commit do so, the servers
have the same inputs as after a power cut at that earlier time, so no rule can tell the two apart.

## Cost

With most disks empty and their witnesses gone, the cluster waits for a right disk or a vouch, even if the remaining disk happens
to have everything. The witness grows by 44 bytes, which earlier releases ignore, as they do the new numbers in a report.

## Test

`TestMostDisksEmptyWaitForTheRightOne` and `TestOneWitnessHoldsBackEveryServer` in `internal/authority/consensus`, the simulation's
runs with `Relapses`, and `models/unsure.pml` with `KNOWN`.
With the planted bug `most-disks-lost`, a random search of those runs failed 2 of its first 10.
