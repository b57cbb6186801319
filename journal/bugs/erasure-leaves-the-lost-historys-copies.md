# After a vouch, an erasure left the lost history's copies

## Found by

An independent test that followed up suspicions from reading the code.

## How it showed

A vouch lost an append, and the worker stored the item again. After a trim and an erasure, the bytes were still in `abandoned` and `bundles` on every storage node.

## Cause

The erasure judged age by log indexes and by numbers of windows, and the lost history had used higher ones.

## Fix

The erasure [waits for the operator](erasure-deletes-other-streams-abandoned-events.md) while there are abandoned runs, and now also while a lost run has yet to be set aside. It names a lost history's object in the archive whatever its indexes, and waits for that too.

Of the bundles that were stored before the node's start, or before its ledger went back, it keeps only those that a verdict names. Their receipts are void, so a current ledger has every verdict that relied on them. Marking the segments would have changed their format.

A node that has left the set has no ledger, and needed [a fix of its own](left-set-keeps-a-lost-historys-events.md).

## Cost

After a purge, a node looks once more through its unsealed verdicts for bundles that it lacks.

## Test

`TestAnErasureTakesTheBundlesOfALostHistory` and `TestAnErasureWaitsForALostHistorysLaterObject` in `internal/storage`. `TestAnErasureKeepsUnsealedBundlesFromBeforeARestart` guards the bundles that must stay.
