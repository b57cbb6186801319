# Paced sorts let a follower's log fill its disk for good

## Found by

Running the reproductions of all earlier bugs again. That of [the full follower](full-follower-never-recovers-after-a-trim.md) failed in 4 runs of 4,
and passed on 0.4.0. No release had this regression.

## How it showed

A follower with a disk of 500 MiB, under 33 MB/s of appends, filled it with its log. It applied nothing more, even after a trim and a restart.

## Cause

It can cut its log only once it has applied the seal of a window, and the other servers make that seal. Since their sorts give way to appends,
the first run came 10 s after its window was cut, in place of 3 s, on a busy machine. By then the follower could write no entry, and so never saw the seal.
The tests of the first fix have a disk whose free space is a constant, so they did not notice.

## Fix

A node tells its peers when it has under 4 GiB free. While any node of a set has, all of them seal at full speed. The reproduction then passed in 4 runs of 4.

The existing flag by which a node says that it cannot keep up would have needed no new field. But it comes only at 128 MiB, and also from a node that is merely slow.

## What is left

It is still a race, as it is in 0.4.0. With a disk of 380 or 300 MiB, both releases stay stuck, since the log has no room for one window and the time to seal it.
The cure would be to drop log entries that are not known to be sealed, on the word of the peers' runs. That loosens the rule that only a committed fact
allows a deletion, in order to fix a stall of one follower, so it was not done. It is a known issue.

## Test

`TestNodesSealAtFullSpeedOnlyWhileAPeerIsShortOfSpace`.
