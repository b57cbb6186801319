# Disks that go back, and what no rule can notice

## Found by

A review of the known issues, by reading. It collects what several fixes left.

## How it showed

Numbers are used again, or a history that was given up returns, in the four cases below.

## Cause

A server decides from its disk, its witness, its config, its clock and the messages that reach it. If a sound run and a faulty one give it the same of all these, a rule that refuses the one refuses the other.

## Fix

**Every server that has a commit goes back, and loses its witness.** No fix is possible among the servers. Take a run in which the power failed at the time of the copies, and stayed off until now. Every disk, witness, config and clock is the same in both, and the cluster must recover from that one by itself. A storage node that was not put back can know better, and logs that the ledger has gone back. But a set may be down or absent in the sound run too, so waiting for it would only narrow the case, and nothing does so.

**Disks from before a change of members, where no config names a newer server and none speaks up in time.** No fix is possible. The same inputs come from a power cut just before the change, in which the newer servers never existed. Any fixed wait for strangers can be outlasted. An id that was added again [is now heard](earlier-leader-adds-a-retired-id-again.md), if a config lists it.

**A vouch under b4c77bc.** While the servers run that release, nothing here can change it. After the upgrade a fix may be possible, and has not been tried. The term could leap once at `upgrade finish`, which would put the live history above any that was given up. But `consensus.Leapt` takes a leap for a vouch, so feeds' positions would need a way to tell the two apart.

**Disks from before an earlier vouch, with a clock that is behind.** No choice of term can be right, since the servers that are vouched for know nothing of the earlier vouch, and have no true time. But a refusal may be possible, and has not been tried. If each log and snapshot listed its vouches, two servers could see that neither history goes on from the other, and wait for the operator. That needs a new format of snapshots.

## Test

None. The first two cases cannot be told from the reboots that `TestRandomFaults` must recover from.
