# Small appends kept a stuck worker's shards for good

## Found by

An independent test of lease holders.

## How it showed

Behind a wrong MTU, a Go worker went on storing small events as datagrams. Its shard with large events stored nothing, and never
moved.

## Cause

Any append that was stored counted as a working connection, unless a large one had come while there was no connection at all.

## Fix

A datagram counts only while no large append and no call is waiting. A worker with no TCP that also follows a stream thus gives up
its shards after 2 minutes, where it used to keep them.

## Test

`TestSmallAppendsKeepASessionOnlyWhileNothingNeedsTheConnection` in internal/client/holder.
