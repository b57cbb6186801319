# The leader gave up its runs on an earlier reading of the object

## Found by

A comparison of the checks before each deletion with those of release 0.7.0. The bug was in no release.

## How it showed

In a test, an object was spoiled between its commit and the leader's next round. The leader replaced its windows by the index of the spoiled object. The merger still had the events.

## Cause

To spare its link, the leader's gate counted the reading for the commit for up to a minute.

## Fix

The gate reads all of the object itself, each time.
The leader uploads every run again, as in release 0.7.0. [The design's entry](../into-the-archive.md#why-the-second-design-was-taken-out) says what a repair would have needed.

## Cost

The leader's link carries four passes over each merged run, and not one. On separate machines the archive took 25 to 50 MB/s that way, against 45 to 60.

## Test

`TestTheLeaderReadsAnObjectAgainBeforeItGivesUpItsRun` in `internal/storage`.
