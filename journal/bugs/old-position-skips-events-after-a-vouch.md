# After a vouch, a saved position skipped events that were confirmed later

## Found by

An independent test of the readers, on real processes.

## How it showed

The disks went back by 20 appends. A feed that was resumed from its position left out the first 20 of 40 new events.

## Cause

A position had log indexes, but nothing that said which log they were of.

## Fix

The state keeps a running sum of where each leader began and of its first time label (`state/lineage.go`). A position
has the sum at its highest index, and is refused with `WRONG_CLUSTER` if the log has another there. Raft's term would
not do, since disks that go back use terms again.

The first attempt made a position 131 bytes long, which no cursor holds. The set's number now takes one byte.

## Cost

Positions have version 4 once the cluster has, and snapshots keep up to 8,192 marks. A position that was saved before
version 4, or more than about 4,000 elections ago, can be checked [only in part](position-from-before-the-upgrade-skips-events-after-a-vouch.md).

## Test

`TestAPositionOfAnotherHistoryIsRefused` in `authority/replica`.
