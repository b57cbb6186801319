# Snapshots under many names crashed each leader

## Found by

An independent test of what one tenant can do to the others.

## How it showed

A write key stored snapshots in 80,000 streams for an inbox of 4,096 partitions. Each leader in turn ran out of 2 GiB.

## Cause

For each name, the leader searched all earlier ones and allocated 8 bytes for each partition, under the state's lock.

## Fix

Each inbox lists its streams of snapshots, as [the design](../what-readers-need.md) says. The list has a limit, and a state's need takes memory only for the snapshots that it has. In the same trial the longest append took 78 ms.

## Cost

An inbox has at most 65,536 such streams, and the state's snapshot has a new section.

## Test

`TestAnInboxListsALimitedNumberOfSnapshots` in `internal/authority/state`, and `TestNeedsCostWhatAnInboxHas` in `internal/authority/controller`.
