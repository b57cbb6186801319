# After one slow upload, two followers waited for each other

## Found by

An independent test of merging and archiving. The bug was in no release.

## How it showed

One upload took over a minute. Then nothing was archived for 289 s, though the bucket was fast and idle. The stall lasted a minute, and a second more for each MiB of a run.

## Cause

One follower's upload waited for the other to store the run before it. After a minute it copied that earlier run, and so listed it as one that it would upload. The other follower and the leader
then left the run to it. But it could take the run up only in its next round, and the present one was still waiting.

## Fix

No round of archiving waits for another node's round.
The leader uploads every run again, as in release 0.7.0. [The design's entry](../into-the-archive.md#why-the-second-design-was-taken-out) says what a repair would have needed.

## Cost

The leader's link carries four passes over each merged run, and not one. On separate machines the archive took 25 to 50 MB/s that way, against 45 to 60.

## Test

`TestAFollowersRoundEndsWhileItsPeerDoesNothing` and `TestTheLeaderLeavesNoUploadToAFollower` in `internal/storage`. Each fails on one of the two waits that made the cycle.
The trial that showed it now archives everything within 10 s of the slow spell's end.
