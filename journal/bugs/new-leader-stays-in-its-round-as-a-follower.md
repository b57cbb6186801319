# A new leader stayed in its round as a follower, and nothing was archived

## Found by

A full-size run in which the bucket was down for ten minutes. The bug was in no release.

## How it showed

The bucket was back, but no run was committed for 286 s. There was no warning, and the disks filled. With windows of the default size it would have lasted for hours.

## Cause

Followers uploaded the runs that they had merged, and each upload waited until a peer had stored the run before it. One follower was waiting so, for runs far ahead, when it became the leader.
A node does one round of archiving at a time, so its first round as the leader could not begin. Only that round commits anything.

## Fix

No round of archiving waits for another node's round.
The leader uploads every run again, as in release 0.7.0. [The design's entry](../into-the-archive.md#why-the-second-design-was-taken-out) says what a repair would have needed.

## Cost

The leader's link carries four passes over each merged run, and not one. On separate machines the archive took 25 to 50 MB/s that way, against 45 to 60.

## Test

`TestAFollowersRoundEndsWhileItsPeerDoesNothing` in `internal/storage`.
