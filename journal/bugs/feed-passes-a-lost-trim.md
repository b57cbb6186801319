# After a vouch that lost a trim, a feed passed the gap with no error

## Found by

A reading of [the journal](../holes-in-backups.md). Tests of whole servers and of storage nodes then showed each case.

## How it showed

The lost entries had trimmed events that the log still counts, and a node had freed them. A feed gave the stream's later events and reported nothing:

1. if the stream went on in another set before its old one had set the lost run aside;
2. if the feed's stretch ended inside the gap, and the next node had the rest of the events;
3. if a node had copied a rebuilt bundle from a peer that had freed the events, and the later ones from a peer that had not;
4. if it read from a node that set its lost run aside long after its peers had.

`set accept-loss` also did not list a gap of one event.

## Cause

1. The node could not tell which of its trimmed numbers the other set had taken again, and marked none.
2. A gap's only stand-in is in a later bundle than its events were, and counted only at its own log index.
3. Bundles were copied one at a time, and both peers' copies have the same name.
4. That node no longer had the windows that show where the gaps end, and kept its part of the run with no trimmed span.

The stand-in of a gap of one takes that number, so a survey saw no hole.

## Fix

This fix has since given way to [the cut at the fork](../epochs-in-storage.md), and its tests to those of that.

1. The server asks the other sets for the first of those numbers that they hold (`storage/elsewhere.go`), and the gap ends there. Sets do not wait for each other's lost runs.
2. A stand-in's payload is the log index after which its gap begins, and every stretch that ends above that reports it. Earlier releases never read that payload.
3. A node stores a window's rebuilt bundles from the last to the first, whether it makes or copies them (`storage/rebuilt_copies.go`). It refuses a peer's bundle if it has another copy in the place of that peer's stand-ins.
4. Such a node copies a peer's part instead. It keeps its own only if no peer has one.

A survey lists a stand-in as a trimmed span, unless it follows an event in the same run. Then it is a gap like those that an accepted loss leaves.

A notice in every rebuilt bundle would have closed the second and third cases at once. It was not built, since it grows as streams times bundles, and runs have no place for it.

Two more cases [were fixed later](feed-passes-a-lost-trim-in-parts.md), and that page lists what is still open.

## Cost

A set whose lost run has trimmed a stream that moved waits for the other set: for one node that has all its history since, or else for every node. It serves no feed meanwhile.

A feed can be told of one gap several times, and can then get some of those events from a node that has them.

A survey reads the first block of each stream in a run once more.

## Test

`TestAFeedReportsALostTrimOfAStreamThatMoved` in `internal/server`. In `internal/storage`: `TestAFeedWhoseStretchEndsInsideAGapIsToldOfIt`, `TestANodeThatCopiesRebuiltBundlesFromTwoPeersKeepsTheMarks`, `TestANodeThatItsSetHasOvertakenStillReportsALostTrim` and `TestASurveyListsALostTrimOfOneEvent`.
