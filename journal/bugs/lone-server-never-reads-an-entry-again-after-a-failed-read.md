# A lone server never read an entry again after a failed read

## Found by

An independent test of power cuts and failing disks.

## How it showed

Reads failed for half a second. The stream then stayed unreadable, and `set accept-loss` gave up the sound event.

## Cause

The entry was marked as damaged and its place forgotten. Only a peer's copy cleared that mark.

## Fix

The place is kept, and the entry is read again twice a second. See [the rule](../failed-reads.md), and what it costs.

## Test

`TestAnEntryIsReadAgainAfterAFailedRead` in `internal/authority/wal`, which failed before.
