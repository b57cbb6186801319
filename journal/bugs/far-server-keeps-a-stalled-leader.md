# With one far server, a leader whose entries did not arrive was never replaced

## Found by

A trial with two servers 2 ms apart, a third 30 ms away, and a leader whose link lost its full packets.

## How it showed

Nothing was stored for as long as the fault lasted. With three near servers, appends went on after 3.1 s.

## Cause

One flag answered two questions: whether a server would fail as a leader, and whether another would be quicker. Distance made
the third server slow, and so unfit. A leader gives up only to a majority that is fit.

The same held for a link that crawls, and for a leader with a full disk or no way to a set, if only a far server was better placed.

## Fix

"Unfit" no longer includes "slow". A slow server campaigns last, and is the last choice for a handover. The format of the
messages is the same, so during an upgrade a far server of the earlier release still counts as unfit.

Lost entries and crawling entries were two reasons to step down, each with its own test of the others. They are now one: the next
commit is overdue, and a majority may do better.

## Cost

If slow followers and a dead one together stall five servers, the leader now steps down once in vain. Its rest then doubles from 30 s.

## Test

`TestFarServersHelpToReplaceAStalledLeader` and `TestAFarServerTakesOverIfNoOtherCan`.
