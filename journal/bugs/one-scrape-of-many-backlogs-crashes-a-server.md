# One scrape crashed a server if many pools read an inbox

## Found by

An independent test of the guards and limits.

## How it showed

With 300 pools of 4,096 partitions, one scrape took a server from under 200 MiB to its cap of 4 GiB.

## Cause

Each block had four series, and only those of one pool were bounded.

## Fix

A scrape has series for at most 16,384 blocks and shares. The pools divide that evenly, small ones leave their room to large ones, and each reports the parts that are furthest behind. A block that a trim has stopped comes first, so the alerts on backlogs, trims and lag still fire.

## Cost

In a larger cluster, a sum over these series is too low. `pool describe` still has the whole backlog. A scrape still works out every block's backlog.

## Test

`TestManyPoolsShareABoundedNumberOfSeries` in `internal/authority/replica`.
