# Seeks of other groups starve a trim

## Found by

An independent test of the unreleased guard of trims.

## How it showed

Beside 600 to 800 unrelated seeks a second, 0 to 6 trims ended in 10 s, against about 200.

## Cause

The whole cluster has one count of seeks, and each outdates every trim on its way.

## Fix

Only [a reader of the trim's own stream](trim-passes-a-group-whose-creation-came-first.md) outdates it. The same program then ended 145 trims beside 4,313 seeks in 10 s, on three busy cores.

## Cost

None beyond that of the other fix. Seeks of a group that reads the stream still have each trim judged again, as they must.

## Test

`TestOnlyItsOwnReadersOutdateTheVerdictOnATrim` in `internal/authority/state`.

## Seeks of plain shards

A later fix took every seek of a plain shard for one of a stream of snapshots. An independent test then made 1,400 such seeks a second, and only 5 trims of an inbox ended in 10 s, against 470.
Such a seek now counts only if the old or the new cursor has the form of a snapshot's. `TestOnlyItsOwnReadersOutdateTheVerdictOnATrim` has all three cases.
