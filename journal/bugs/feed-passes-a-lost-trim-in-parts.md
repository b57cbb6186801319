# A feed passed a lost trim between the parts of a lost run, or before `upgrade finish`

## Found by

The [earlier fix](feed-passes-a-lost-trim.md), which left these cases. Tests of storage nodes then showed both. Neither has been shown on real processes.

## How it showed

A feed gave a stream's later events, and reported nothing:

1. if it took the first parts of a lost run from a node that had freed the stream's events, and the last from one that had not;
2. if the stream had moved to another set, and the cluster had yet to finish its upgrade.

## Cause

1. A merge joins a stream's trimmed spans, so nothing says how many numbers belong in each part. Spans could not overlap, and only the last part got the span.
2. The other sets could not be asked which numbers they hold, and the node then marked none.

## Fix

This fix has since given way to [the cut at the fork](../epochs-in-storage.md), and its tests to those of that.

1. Each part gets the whole of every trimmed span that may begin in it, so it tells a feed what the merged run did. A merge joins such spans again. It also leaves out the numbers for which a neighbour has events, since a repair or the archive may have put a peer's part in between.
2. The node keeps the lost run where it is, and its status asks for `upgrade finish`.

Dealing the span's numbers out to the parts would have needed no overlap. But most streams have fewer events than there are parts.

## What is left

- Before `upgrade finish` the first case remains, since a node of b4c77bc may copy the parts, and could never merge them. Such a node also has both faults itself, which nothing here can change.
- Bundles of a window that both histories share in full, but which the kept log had not sealed, are rebuilt with no stand-in. The node that rebuilt them serves its part, which has the span. A node that has no part, and sorts that window from copies of those bundles, has no mark. This was found by reading, and has not been shown.

## Cost

Up to about 30 parts may each have a span for every trimmed stream, until they are merged. A feed may be told of one gap once for each part.

In the second case the set serves nothing from the lost run's stretch until the upgrade is finished.

## Test

`TestAFeedThatChangesNodesBetweenThePartsOfALostRunIsToldOfALostTrim` and `TestALostRunWithATrimOfAStreamThatMovedWaitsForTheUpgrade` in `internal/storage`, and `TestAMergeFitsTrimmedSpansThatOverlap` in `internal/storage/run`.
