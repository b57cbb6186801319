# A group that was moved to a time waited for a set that had none of its streams

## Found by

A review of the known issues.

## How it showed

With one set stopped, a group that read only another set got no page after `group seek --since`.

## Cause

The search for the time asked every set, though [the feed itself no longer did](dead-set-stops-feeds-of-other-sets.md).

## Fix

The search passes over a set that cannot answer if no stream under the group's prefix has ever been there, by the feed's own check.
A server therefore keeps its searches by prefix too.

The leader's survey of the labels from before version 4 still needs every set. Until it has ended, a search
[reads those events itself](read-since-scans-all-events-from-before-the-upgrade.md), and a request that timed out is taken up where it stopped.

## Cost

None.

## Test

`TestAGroupsSeekToATimeWaitsOnlyForASetThatHasHadItsStreams` in `authority/replica`.
