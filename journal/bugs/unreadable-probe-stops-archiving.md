# A probe that could not be read stopped archiving and erasures for good

## Found by

An independent test of clients' records under faults, on real processes. A test of storage nodes then showed it every time.

## How it showed

SeaweedFS took a probe, and then broke off every read of it. The set archived nothing more, and the cluster stayed degraded.

## Cause

A probe that the peers do not find [is kept](share-with-a-directory-cache-archives-nothing.md). The node replaced it only if it was missing or damaged, and took any other failure for an outage.

## Fix

The node replaces a probe that it cannot read, whatever the reason. In a real outage, writing the new one fails too.

## Cost

In an outage, a round tries one deletion and one upload more. A store that takes probes, and can neither read nor delete them, gains 98 bytes in each round, until the collector can delete them.

## Test

`TestAProbeThatCannotBeReadIsReplaced` in `internal/storage`.
