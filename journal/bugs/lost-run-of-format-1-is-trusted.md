# A lost run of format 1 that ended just past the log's end was trusted

## Found by

A reading of the journal. A test of one storage node then showed it. It has not been shown on real processes.

## How it showed

The first release sealed a run whose last entry the log then lost, and the servers were started with today's program. The node kept the run, so it had that entry's events under numbers which the log gave out again. Its merges then failed with "events 85 to 134 of stream 0 cannot follow event 86".

## Cause

Such a run has no digest, and was trusted if it ended at or before the last verdict of version 1. But that verdict is the cut at the first entry of a later version, which takes the index of a lost entry.

## Fix

This fix has since given way to [the cut at the fork](../epochs-in-storage.md), and its tests to those of that.

Before a verdict of version 1 vouches for a run, the node looks at the run's events after the previous verdict. If this one did not store them, with the same times, the run is refuted, and set aside like any other.

Two cases are left. A node that is given a snapshot past that cut replays no such verdict, and so cannot tell. Nor can it tell if the lost entries stored no event, and only ended tokens.

## Cost

While a log of version 1 is replayed, the node reads the index of each run that ends in it, once.

## Test

`TestALostRunOfVersion1ThatEndsAtTheLastCutIsNotServed` in `internal/storage`.
