# A full disk on the leader alone stopped all appends

## Found by

An independent test of recorded requests under faults. It was also a known limit.

## How it showed

Another program left 150 MiB free on the leader's disk. No append was taken, although the other two servers had room.

## Cause

Doors refuse appends while the leader is down to its reserve, and nothing made that leader hand over.

## Fix

After a second, it hands over to a voter that has 16 MiB more than the reserve, by the reports that it polls anyway. It stays
if half of the voters are full, since doors would then refuse appends under any leader.

We did not make a full server unfit in Raft's sense. In a cluster that is full throughout, a leader could then hand over to
nobody when it stops or its disk hangs.

## Cost

Appends wait for about a second. No message changed.

## Test

`TestALeaderWithAFullDiskGivesWay`.
