# A lookup that a trim overtook left a gap and reported nothing

## Found by

An independent test of stored history suspected it from reading the code, and a trial confirmed that.

## How it showed

A parcel had events in two sets. While a feed of its subject waited for the archive, its first two events were trimmed and erased. The feed gave events 1 and 3, and ended with no error.

## Cause

The nodes pass over the marks of trims for the first page of such a feed, since it cannot have missed anything yet. That is not so for a trim that comes while the page is being filled.

## Fix

At the end of that page, the server reports each stream that has been trimmed past the consecutive events with which it began. A trim that came before all of a stream's events in the page still counts as one from before the feed.

## Cost

In a cluster with several sets, the first page of a lookup that finds events takes one more round trip to the leader. On one shared machine, three alternating runs gave these medians of 500 lookups:

| Events found | Before | After |
| --- | --- | --- |
| 3 | 0.83 to 0.98 ms | 0.54 to 1.01 ms |
| 2,000 | 1.50 to 1.74 ms | 1.78 to 1.98 ms |

## Test

`TestALookupThatATrimOvertakesLeavesNoSilentGap` in `internal/server`.
