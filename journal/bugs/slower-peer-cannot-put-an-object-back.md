# A slower peer could not put a lost object back

## Found by

The author of the change that let followers upload. The bug was in no release.

## How it showed

An object was lost just after its merger and the leader had given up their runs. The third node still had the events, but its rounds only reported the missing object. It took `set accept-loss` to use them.

## Cause

A node puts an object back from its own copy of that very run. No peer copied a run that its merger was to upload, so the third node had only the windows.

## Fix

A run that is about to leave is copied like any other, and each node compares its copy with its own windows. A node that has not copied the run by its commit may still have only windows, as in release 0.7.0.
The leader uploads every run again, as in release 0.7.0. [The design's entry](../into-the-archive.md#why-the-second-design-was-taken-out) says what a repair would have needed.

## Cost

The leader's link carries four passes over each merged run, and not one. On separate machines the archive took 25 to 50 MB/s that way, against 45 to 60.

## Test

`TestASlowerPeerPutsBackAnObjectThatItsMergerHasGivenUp` in `internal/storage`.
