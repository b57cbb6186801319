# A node whose clock was behind accepted an expired certificate

## Found by

A review of the caveats in the manual.

## How it showed

One server that had booted with an old date admitted a node that all the others refused.

## Cause

Each node judged by its own clocks alone.

## Fix

From version 6 on, each server tells the doors the time before which it refuses every certificate. Every node has a door, and also refuses what a majority of the voters does. That shuts out no
node that could take part, and one clock that is ahead moves nothing. A node closes the connections that it would have refused when it first hears this, and forgets it when it hears no majority, so that old word of wrong clocks cannot keep a cluster apart.

We rejected having a node refuse earlier certificates whenever its clock lies before the start of its own. It misses a clock that is only somewhat behind, and would split a cluster whose machines all boot in 1970 with certificates of different ends.

## What is left

Since 0.7.0 a node [saves that time, and no longer forgets it](../certificate-expiry.md). One that hears no majority can still accept what has expired since then, as it has the same inputs as at that earlier time.

## Cost

One message a minute from each server to each door.

## Test

`TestNodesGoByMostServersAsToWhatHasExpired` in `internal/server`.
