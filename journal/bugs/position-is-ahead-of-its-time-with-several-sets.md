# A position's time ran ahead with several sets, so retention passed the group that it waited for

## Found by

The simulation's story of the unreleased `--wait-for`, in about one run of four. Its first runs had passed.

## How it showed

With slots moving between two sets, a consumer was told that it had missed events, or never got some, though the rule waited for its group.

## Cause

A set that begins a run gives the position the time of that run's first entry. In a quiet set, that entry can lie far past the end of the feed's round. The round then ended with the latest of its sets' times,
though other sets had unread events before that. Until now this had only made a lag seem too low.

## Fix

A round ends with the time of the state that it aimed for. A run that stands in for lost ones also has a time that is too late, so the feed does not take that.

## Test

`TestRetentionWaitsForReadersThroughFaults` in `internal/testing/nodesim` failed in 5 of 18 runs without the fix. The case of the stand-in was found by reading, and `TestAFeedTakesNoTimeFromTheMakingOfAStandIn` in `internal/storage` fails without its fix.
