# After a vouch, a node that had left a set kept erased events

## Found by

It was a known limit of [the fix for a lost history's copies](erasure-leaves-the-lost-historys-copies.md).

## How it showed

A node held runs and bundles of a history that a vouch gave up, and the new history did not list it in that set. An erasure ended, and those files stayed.

## Cause

Such a node has no ledger, and removed only what had lower log indexes and windows than the erasure. The lost history had used higher ones. A set that only the lost entries had added was not looked at at all.

## Fix

The node keeps only what its own ledger shows to be later than this very erasure. If its ledger does not know the erasure, it first draws a new incarnation, which voids its receipts, and waits for a state that is no older than that. Nothing can then rely on its files, and all of them go. A run that reaches beyond the log is set aside for the operator, as on a member.

An erasure also waits for a node that reports a set which the cluster does not have, and names the folder.

## Cost

At the first erasure after it has left a set, a running node's receipts for its other sets do not count until the leader has committed its new incarnation.

## Test

`TestANodeThatHasLeftASetErasesALostHistoryToo` in `internal/storage`, and `TestAnErasureTakesEveryNodeAndThenEachSetsArchive` in `internal/sets`.
