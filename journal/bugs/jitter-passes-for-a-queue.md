# Jitter passes for a queue

## Found by

An independent test of [the pause for a client's own link](../own-link.md), before its release.

## How it showed

With a round trip of 60 ms and up to 50 ms of jitter each way, on an idle link, ten workers made about 40 appends a second. With the client of 0.7.0 they made 65. It was one run each.

## Cause

Two trips in a row that are 20 ms over the shortest widen the pause, and only trips within 20 ms of it narrow it. With such jitter, most pairs do the first and few trips the second. All four clients have that rule.

## Fix

It is not fixed, and is a known issue. A threshold that grows with the spread of the trips would also grow on a full link, whose queue varies as much. No fix has been built.

## Test

`TestKnownBugJitterPassesForAQueue` in `internal/pace`.
