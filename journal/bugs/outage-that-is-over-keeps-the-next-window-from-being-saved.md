# `set accept-loss` gave up bundles whose verdicts had found no room

## Found by

An independent test of the fixes of `set accept-loss`, on real processes.

## How it showed

One node was down for 20 windows, and caught up. Another then synced 100 events and died before the next seal, and the
other two disks were lost. The command gave up all 100. It did the same with bundles that lay over 16 windows or 1 GiB past
the last run that all nodes had, or that came while another node was away or copying.

## Cause

The state [kept verdicts](accept-loss-gives-up-a-window-that-a-node-holds.md) for the first 16 windows that any node
lacked, whether or not that node could have their bundles. They were released only in a step that seals, and only from the
oldest on, so one silent node held all the places. A node also kept only its oldest 1.5 GiB of bundles, and on a disk that was
short of space it dropped them as soon as a peer offered the last run of its hole.

## Fix

The state keeps every sealed window, and the leader releases each one, in a step of its own, once no node may have its bundles
without its run.

- A node that answers lists the stretches of the log for which that is so. It keeps all their bundles. If it is short of
  space, it gives up a stretch only when every run of it is on offer.
- A silent node may have any bundle that was named before it fell silent, and any for which it has given a receipt, since
  doors may reach a node that the leader cannot. The first 16 windows stay too, as before.

So an outage of any length takes only a few places. A node sorts a stand-in in memory, so a lost run with more than four
full windows gets several stand-ins.

The voters' memory still needs a bound. It is now 1,024 windows, 524,288 verdicts or 64 MiB of their lists, which is the
same worst case as before. Only a node that goes on taking bundles and cannot store runs can fill it.

## Cost

The log has one more entry for a window whose run some node copies late. A node that lacks runs which no peer offers keeps
their bundles even when its disk is nearly full.

## Test

`TestAnOutageThatIsOverCostsNoLaterWindow`, `TestManyLostRunsAreMadeAgainFromTheBundlesOfANodeThatHadFallenBehind` and
`TestANodeThatIsShortOfSpaceKeepsTheBundlesOfRunsThatNoPeerOffers` in `internal/server`, `ledger_kept_test.go` in
`internal/authority/state`, and `models/kept.pml`.
