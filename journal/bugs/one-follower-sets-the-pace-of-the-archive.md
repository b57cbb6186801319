# One follower set the pace of the whole set's archiving

## Found by

An independent test of merging and archiving. The bug was in no release.

## How it showed

One follower's link to the bucket carried 2 MB/s. Fourteen runs were archived 109 s after the last fell due, where release 0.7.0 took 1 s. The status was healthy.
A follower with a longer `--archive-after` than the others held the runs back in the same way.

## Cause

The leader left a run to any follower that listed it and said that it uploads, however long the run had waited. Each of the follower's rounds renewed that word, whether or not it had sent anything.

## Fix

The leader can move every run by itself, whatever a follower says.
The leader uploads every run again, as in release 0.7.0. [The design's entry](../into-the-archive.md#why-the-second-design-was-taken-out) says what a repair would have needed.

## Cost

The leader's link carries four passes over each merged run, and not one. On separate machines the archive took 25 to 50 MB/s that way, against 45 to 60.

## Test

`TestTheLeaderLeavesNoUploadToAFollower` in `internal/storage`. The two trials that showed it now end 1 s and 2 s after the last run falls due.
