# Long prefixes of feeds stayed in a server's memory

## Found by

An independent test of the limits, on real processes.

## How it showed

After 5,000 feeds with different prefixes of 130,000 bytes, a server kept 1 GiB.

## Cause

A server remembers which shards lie under each of 4,096 prefixes, and nothing bounded their length.

## Fix

A prefix that is longer than any name is refused as invalid. Such a feed could never give an event.

## Test

`TestAFeedsPrefixIsNoLongerThanAName` in `internal/authority/replica`.
