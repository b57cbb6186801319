# A node that cannot keep up with merging piles up runs

## Found by

It was noted with [the brake for merging](../braking-for-a-set.md#merging).

## How it showed

One node of a set had room for appends, but less than the 512 MiB that a merge must leave free. After 400 windows it had 400 runs, and
its peers had 10. A node that is only too slow to merge does the same. No event is lost, and the status names the node.

## Cause

Doors slow down by the backlog that a majority of the set has. A node that lags alone goes on taking a run for each window.

## Fix

A merge left 512 MiB free whatever its size, though these runs had a few hundred bytes. It now leaves 16 times its own size, up to 512 MiB. A disk that lacks
that has room for at most 17 more such groups, so the lack of room bounds the pile by itself.

**For a node that is only too slow, it is still open.** If runs arrive faster than a node can merge them, their number is bounded only if fewer arrive or the node refuses some. Both were
worked through on paper, and each breaks a stronger promise.

- **Let that node set the pace.** One slow or nearly full disk would then slow all of the set's appends, and stop them if it cannot merge at all.
- **Have it take no more runs until it has caught up.** The newest events would then have two copies and not three, although the node has room for them.

The node already copies its peers' merged runs, the widest that fit, instead of merging by itself. So it catches up quickly once it has the room or the time.

A later attempt had a node merge by itself once a MiB of a peer's merged run took 3 s. That passed a test with a slow peer, but the trial with a link of 800 kbit/s still ended with 274 runs beside
its peers' 105. That node was also 120 windows behind with its unmerged runs. Groups are counted off from the oldest run, so it probably could merge nothing behind the runs that it had yet to copy.
The change was dropped, since under overload it could also have every node do each merge.

## Cost

None.

## Test

`TestSmallRunsAreMergedOnADiskWithLittleRoom` in `internal/storage`. In the trial above, each node now has 10 runs.
